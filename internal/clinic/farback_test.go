package clinic_test

import (
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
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

	older, newer := s.Entries[0].Position, s.Entries[len(s.Entries)-1].Position
	alertsIf := func(u event.Unheard) []string {
		p, _ := clinic.Site{Read: s.Read, Unheard: func(event.Term) []event.Unheard { return []event.Unheard{u} }}.Patient("P")
		return alertKinds(p)
	}
	equal(t, "alerts where the leaders had not met", alertsIf(event.UnheardTerm(older.Term)), []string{"order"})
	equal(t, "alerts where the reading came to light later", alertsIf(event.Unheard{Of: older.Span(), Until: newer.Seq}), []string{"order"})
	equal(t, "alerts where it came in time", len(alertsIf(event.Unheard{Of: older.Span(), Until: newer.Seq - 1})), 0)
	older.Seq++
	equal(t, "alerts where only its term's next entry came late", len(alertsIf(event.Unheard{Of: older.Span(), Until: newer.Seq})), 0)
}
