package clinic_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
)

func forgottenDischarge() *clinictest.Story {
	s := admitted()
	s.Now = s.Now.Add(day)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	return s
}

func TestAnOutsideSystemsRecordsFollowAReturnFromPaper(t *testing.T) {
	s := forgottenDischarge()
	s.Offline(0)
	s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, 5*time.Hour))
	s.Write(0, "P", "move", `{"ward":"B","at":%d}`, ago(s, 2*time.Hour))
	equal(t, "the ward", patient(t, s, "P").Place.Ward, "B")
	s.Write(0, "P", "discharge", `{"outcome":"left","at":%d}`, ago(s, time.Hour))
	equal(t, "gone again", []any{patient(t, s, "P").Discharged, len(staysOf(t, s, "P"))}, []any{"left", 2})
}

func TestAReturnFromPaperAdmitsThoughTheForgottenDischargeWasWrittenTwice(t *testing.T) {
	for name, at := range map[string]time.Duration{"with no time": 0, "with its time": 20 * time.Hour} {
		s := forgottenDischarge()
		s.Write(2, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, at))
		s.Write(2, "P", "register", `{"admit":true,"at":%d}`, ago(s, time.Hour))
		equal(t, name, []any{patient(t, s, "P").InCare(), len(staysOf(t, s, "P"))}, []any{true, 2})
	}
}

func TestARegistrationFromPaperThatMayBeOfAFinishedStayIsRaised(t *testing.T) {
	for before, want := range map[time.Duration][]string{time.Hour: nil, 12 * time.Hour: {"stay"}, 23 * time.Hour: {"stay"}} {
		s := forgottenDischarge()
		paper := s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, before))
		equal(t, before.String(), openKinds(patient(t, s, "P").Alerts), want)
		s.Write(1, "P", "correction", `{"target":%q}`, paper)
		equal(t, "corrected", []any{patient(t, s, "P").Discharged, len(patient(t, s, "P").Alerts)}, []any{"home", 0})
	}
	s := forgottenDischarge()
	s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, 23*time.Hour))
	s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, time.Hour))
	equal(t, "with its discharge too", []any{patient(t, s, "P").InCare(), len(staysOf(t, s, "P"))}, []any{false, 1})
}

func TestAReturnFromPaperBeforeADeathSuggestsNoLife(t *testing.T) {
	s := forgottenDischarge()
	s.Write(1, "P", "discharge", `{"outcome":"died","at":%d}`, ago(s, time.Hour))
	s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, 5*time.Hour))
	p := patient(t, s, "P")
	equal(t, "dead", []any{p.Discharged, len(p.Alerts), len(staysOf(t, s, "P"))}, []any{"died", 0, 2})
}

func TestAStaysOnlyRegistrationIsNoReturnHoweverTheStayBegan(t *testing.T) {
	onTag, _ := backOnATag()
	byMove := forgottenDischarge()
	byMove.Write(1, "P", "move", `{"ward":"2"}`)
	byMove.Now = byMove.Now.Add(7 * time.Hour)
	for name, s := range map[string]*clinictest.Story{"on a tag": onTag, "by a move": byMove} {
		s.Write(1, "P", "discharge", `{"outcome":"left"}`)
		s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, time.Hour))
		p := patient(t, s, "P")
		equal(t, name, []any{p.Discharged, openKinds(p.Alerts)}, []any{"left", []string{"stay"}})
	}
}

func TestASecondRegistrationFromPaperEndsNoOrderOfAReturn(t *testing.T) {
	for before, due := range map[time.Duration]int{10 * time.Hour: 1, 23 * time.Hour: 0} {
		s := forgottenDischarge()
		s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, before))
		s.Write(1, "P", "drug_order", `{"drug":"aspirin","every_h":8,"at":%d}`, ago(s, 9*time.Hour))
		s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, time.Hour))
		p := patient(t, s, "P")
		equal(t, before.String(), []any{len(p.Due), openKinds(p.Alerts)}, []any{due, []string{"stay"}})
	}
}

// expectOnBoard checks the whole fold, and the brief one that lists who is in care.
func expectOnBoard(t *testing.T, what string, s *clinictest.Story, ward string, want bool) *clinic.Patient {
	t.Helper()
	brief, _ := site(s).Within(s.Thin, clinic.Whereabouts)
	listed, _, err := brief.AnyInCare("P")
	p := patient(t, s, "P")
	equal(t, what, []any{err, listed, p.InCare() && p.InWard(ward)}, []any{nil, want, want})
	return p
}

func TestAReturnFromPaperAfterAStayWithNoRegistrationIsOnTheBoards(t *testing.T) {
	for _, before := range []time.Duration{time.Hour, 8 * time.Hour} {
		s, _ := backOnATag()
		s.Now = s.Now.Add(day)
		s.Write(3, "P", "discharge", `{"outcome":"home"}`)
		s.Write(3, "P", "register", `{"admit":true,"ward":"w3","at":%d}`, ago(s, before))
		p := expectOnBoard(t, "registered", s, "w3", true)
		equal(t, "it may be paperwork", []any{p.Discharged, openKinds(p.Alerts)}, []any{"home", []string{"stay"}})
		s.Write(3, "P", "acknowledge", `{"alert":%q}`, p.Alerts[0].ID)
		expectOnBoard(t, "once somebody has looked", s, "w3", false)
		s.Write(3, "P", "triage", `{"category":"red"}`)
		s.Write(3, "P", "drug_order", `{"drug":"insulin","every_h":8}`)
		p = expectOnBoard(t, "treated", s, "w3", true)
		equal(t, "it is a return", []any{p.Discharged, p.Triage.Category, len(p.Due), len(staysOf(t, s, "P"))}, []any{"", "red", 1, 3})
	}
}

func TestCareOfALaterStayMakesNoReturnOfAStaysOnlyRegistration(t *testing.T) {
	s, _ := backOnATag()
	s.Write(2, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "P", "register", `{"admit":true,"at":%d}`, ago(s, time.Hour))
	s.Write(2, "P", "triage", `{"category":"green","at":%d}`, ago(s, time.Hour))
	equal(t, "with its paperwork", patient(t, s, "P").Discharged, "home")
	s.Write(3, "P", "register", `{"admit":true,"ward":"w3"}`)
	s.Write(3, "P", "triage", `{"category":"red"}`)
	p := expectOnBoard(t, "back", s, "w3", true)
	equal(t, "the stays", []any{len(p.Alerts), len(staysOf(t, s, "P"))}, []any{0, 3})
}

func TestADischargeAndAReturnFromPaperUndoNoLaterMove(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(2 * day)
	s.Write(1, "P", "move", `{"ward":"w3"}`)
	s.Now = s.Now.Add(7 * time.Hour)
	s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, day))
	s.Write(1, "P", "register", `{"admit":true,"ward":"1","at":%d}`, ago(s, 14*time.Hour))
	p := expectOnBoard(t, "the board", s, "w3", true)
	equal(t, "the stay", []any{p.Place.Ward, len(p.Alerts), len(staysOf(t, s, "P"))}, []any{"w3", 0, 2})
	s.Write(3, "P", "discharge", `{"outcome":"home"}`)
	expectOnBoard(t, "discharged", s, "w3", false)
}

func TestAMoveThatIsTypedWithTheLastStaysPaperIsOfThatStay(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(2 * day)
	s.Write(1, "P", "move", `{"ward":"w3"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, day))
	s.Write(1, "P", "register", `{"admit":true,"ward":"1","at":%d}`, ago(s, 14*time.Hour))
	expectOnBoard(t, "the return's ward", s, "1", true)
}
