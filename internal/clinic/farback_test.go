package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestAnotherLeadersReadingIsInDoubtHoweverManyAreListedAfterIt(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{}`)
	s.Write(1, "P", "vitals", `{"systolic":120}`)
	s.Offline(2)
	s.Write(1, "P", "vitals", `{"systolic":70}`)
	s.NewTerm()
	for range 400 {
		s.Write(2, "P", "vitals", `{"systolic":125}`)
	}
	equal(t, "alerts", alertKinds(patient(t, s, "P")), []string{"order"})
	abridged, _ := clinic.Site{}.Within(s.Thin, clinic.Need{})
	p, _ := abridged.Patient("P")
	equal(t, "a list's alerts", alertKinds(p), []string{"order"})

	s.Write(3, "P", "vitals", `{"systolic":125}`)
	s.Write(2, "P", "vitals", `{"systolic":125}`)
	equal(t, "alerts once somebody has seen both", len(patient(t, s, "P").Alerts), 0)
}

func TestAnotherLeadersReadingIsInDoubtHoweverManyTermsFollowIt(t *testing.T) {
	s := clinictest.New()
	s.Offline(2)
	s.Write(1, "P", "vitals", `{"systolic":70}`)
	var newest event.Spans
	for range event.SeenTerms {
		s.NewTerm()
		s.Write(3, "Q", "note", `{}`)
		newest = append(newest, s.Entries[len(s.Entries)-1].Position.Span())
	}
	s.Write(2, "P", "vitals", `{"systolic":125}`)
	s.Entries[len(s.Entries)-1].Seen.All = newest

	unheard := func(event.Term) []event.Term { return []event.Term{s.Entries[0].Position.Term} }
	p, _ := clinic.Site{Read: s.Read, Unheard: unheard}.Patient("P")
	equal(t, "alerts where the leaders had not met", alertKinds(p), []string{"order"})
	knownbug.Expect(t, "R29", len(patient(t, s, "P").Alerts) > 0, "where the newer had heard of the older's term, only clocks decide")
}
