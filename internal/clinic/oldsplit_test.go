package clinic_test

import (
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestAReadingWithNoBasisIsNotDoubtedByASplitOfManyTermsAgo(t *testing.T) {
	s := admitted()
	lina := s.Write(1, "P", "register", `{"name":"Lina","admit":true}`)
	s.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, lina)
	for range event.SeenTerms + 2 {
		s.NewTerm()
		s.Write(1, "R", "note", `{}`)
	}
	s.Write(2, "P", "vitals", `{"pulse":80}`)
	equal(t, "alerts if it names every term", alertKinds(patient(t, s, "P")), nil)
	seen := &s.Entries[len(s.Entries)-1].Seen
	seen.All = seen.All[len(seen.All)-event.SeenTerms:]
	alerts := alertKinds(patient(t, s, "P"))
	knownbug.Expect(t, "N203", len(alerts) == 0, "a phone that had the split raised %v", alerts)
}
