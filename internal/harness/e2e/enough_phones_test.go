package e2e

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// awaitAnyTwoOf waits until any two of so many phones are promised to have every write so far, and something else holds too.
// The promise reaches only as far as the phones' last syncs, so each of those must be later than the call.
func (s *server) awaitAnyTwoOf(phones int, what string, holds func() bool) {
	s.t.Helper()
	called := time.Now()
	eventually(s.t, "two phones are enough, and "+what, func() bool {
		promise := s.statusField("if_server_died")
		anyTwo := promise.Get("phones_needed").Int() == 2 && promise.Get("phones_counted").Int() == int64(phones)
		allSynced := promise.Get("synced_by").Time().After(called) && len(promise.Get("never_freshest").Array()) == 0
		return anyTwo && allSynced && !promise.Get("promised_until").Exists() && holds()
	})
}

func TestAnyTwoOfSixPhonesAreTheWayBackFromALostKit(t *testing.T) {
	t.Parallel()
	const writes = 640
	names := []string{"amal", "bea", "chen", "dara", "eli", "fay"}
	site, first := newSite(t)
	first.stop()
	lost := site.serve("first", first.address(), "--rig", `{"PageSize":64}`)
	var phones []*phone
	for i, p := range site.enrol(lost, names...) {
		p.stop()
		phones = append(phones, site.runPhone(names[i], "--sync", "1s", "--budget", "400kB"))
	}
	for i := range writes {
		phones[i%len(phones)].input(fmt.Sprintf(`{"type":"patient","key":"P-%d","kind":"note","body":{"text":"%s"}}`, i%7, noise(12)))
	}
	awaitAll("safe", phones...)
	want := decodeLines[carried](t, lost.export())
	alone := func(name string) int {
		history, _, _ := try("phone", "export", "--partial", site.path(name))
		return strings.Count(history, "\n")
	}
	lost.awaitAnyTwoOf(len(names), "none can read most of the history", func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return alone(name) > writes/2 })
	})
	lost.destroy()
	for _, p := range phones {
		p.stop()
	}

	refused(t, "add about 1 more", "phone", "export", site.path("amal"))
	for i, name := range names {
		if out := run(t, "verify", "--data", site.path(name)); !strings.Contains(out, "shares of older pages") {
			t.Errorf("verify said %q of %s", out, name)
		}
		for _, other := range names[:i] {
			got := decodeLines[carried](t, run(t, "phone", "export", site.path(name), site.path(other)))
			if fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%s and %s give %d events, which are not the server's %d", name, other, len(got), len(want))
			}
		}
	}
}

// noise is text that does not compress.
func noise(words int) (text string) {
	for range words {
		text += rand.Text()
	}
	return text
}
