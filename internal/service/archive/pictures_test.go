package archive_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

func TestAPictureIsHeldToItsRecordThoughNoFingerprintCoversIt(t *testing.T) {
	s, c := smallHistory(t)
	picture := &s.entries[3]
	picture.Kind, picture.Body = "picture", fmt.Appendf(nil, `{"jpeg":"%09000d"}`, 1)
	picture.Detach()
	var sum event.SiteFingerprint
	for _, e := range event.Pointers(s.entries) {
		if c.Covers.Has(e.Position) {
			sum.Add(e)
		}
	}
	c.Fingerprint = sum.Sum()
	c = c.SignedBy(s.server)
	whole, body := s.lines(t), string(picture.Body)
	picture.Body = nil
	lacking := s.lines(t)
	withBody := func(other string) []string {
		return strings.SplitAfter(strings.Replace(strings.Join(whole, ""), body, other, 1), "\n")
	}
	withBothCheckers(t, func(t *testing.T, check checker) {
		if faults := check(t, whole, c) + check(t, lacking, c); faults != "" {
			t.Errorf("a true archive fails:\n%s", faults)
		}
		for how, other := range map[string]string{"changed": strings.Replace(body, "1", "2", 1), "taken out": "null"} {
			if faults := check(t, withBody(other), c); !strings.Contains(faults, picture.Entities[0].Key) {
				t.Errorf("its picture is %s, and the faults are %q", how, faults)
			}
		}
	})
}
