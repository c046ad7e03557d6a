package clinic_test

// These tests are of patients who come back, in records that name no stay, as all of release 0.6.0's do.
// A tag is a new wristband, which is later merged into the patient's old one.

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

func forgottenDischarge() *clinictest.Story {
	s := admitted()
	s.Now = s.Now.Add(day)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	return s
}

// expectOnBoard checks the whole fold, and the brief one that lists who is in care.
func expectOnBoard(t *testing.T, what string, s *clinictest.Story, ward string, want bool) *clinic.Patient {
	t.Helper()
	brief, _ := site(s).Within(s.Thin, clinic.Need{SkipLeft: true})
	listed, _, err := brief.AnyInCare("P")
	p := patient(t, s, "P")
	equal(t, what, []any{err, listed, p.InCare() && p.InWard(ward)}, []any{nil, want, want})
	return p
}

// onAnotherWardsPhone folds a chart from what such a phone keeps of it.
func onAnotherWardsPhone(t *testing.T, s *clinictest.Story) clinic.Summary {
	phone := site(s)
	phone.Read = func(entity event.Entity) (kept []event.Entry, _ error) {
		whole, _ := s.Read(entity)
		for i, keep := range (clinic.Care{}).Keep(entity, whole, 0) {
			if keep {
				kept = append(kept, whole[i])
			}
		}
		return kept, nil
	}
	sum, err := phone.Summary("P")
	equal(t, "the error", err, nil)
	return sum
}

func TestAReturnFromPaperAdmitsThoughTheForgottenDischargeWasWrittenTwice(t *testing.T) {
	for name, at := range map[string]time.Duration{"with no time": 0, "with its time": 20 * time.Hour} {
		s := forgottenDischarge()
		s.Write(2, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, at))
		s.Write(2, "P", "register", `{"admit":true,"at":%d}`, ago(s, time.Hour))
		equal(t, name, []any{patient(t, s, "P").InCare(), len(staysOf(t, s, "P"))}, []any{true, 2})
	}
}

func TestAReturnFromPaperBeforeADeathSuggestsNoLife(t *testing.T) {
	s := forgottenDischarge()
	s.Write(1, "P", "discharge", `{"outcome":"died","at":%d}`, ago(s, time.Hour))
	s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, 5*time.Hour))
	p := patient(t, s, "P")
	equal(t, "dead", []any{p.Discharged, len(p.Alerts), len(staysOf(t, s, "P"))}, []any{"died", 0, 2})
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

func TestAnotherWardsPhoneKeepsAFinishedOrderThatSuggestsAReturn(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(3 * day)
	s.Write(2, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "P", "move", `{"ward":"w2","at":%d}`, ago(s, time.Hour))
	order := s.Write(2, "P", "drug_order", `{"drug":"morphine"}`)
	s.Write(2, "P", "drug_dose", `{"drug":"morphine","order":%q}`, order)
	expectOnBoard(t, "the whole chart", s, "w2", true)
	equal(t, "on the phone's boards", onAnotherWardsPhone(t, s).InCare(), true)
}

func TestAMergeTakesNoTagOffTheBoardsWithoutAWord(t *testing.T) {
	for name, c := range map[string]struct{ kind, discharge string }{
		"the last stay is closed with its time": {"triage", `{"outcome":"home","at":"2026-03-02T02:00:00Z"}`},
		"it is closed with no time":             {"triage", `{"outcome":"home"}`},
		"it is closed with a time just before":  {"triage", `{"outcome":"home","at":"2026-03-04T00:00:00Z"}`},
		"the tag has only a transfusion":        {"transfusion", `{"outcome":"home","at":"2026-03-02T02:00:00Z"}`},
		"the tag has only a dose":               {"drug_dose", `{"outcome":"home","at":"2026-03-02T02:00:00Z"}`},
	} {
		s := admitted()
		s.Now = s.Now.Add(3 * day)
		s.Write(2, "T", c.kind, `{"category":"red","drug":"morphine"}`)
		s.Write(1, "P", "discharge", "%s", c.discharge)
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		p := patient(t, s, "P")
		equal(t, name, []any{p.InCare() && p.InWard("w2"), openKinds(p.Alerts)}, []any{true, []string{"stay"}})
		s.Write(2, "P", "register", `{"admit":true}`)
		p = patient(t, s, "P")
		equal(t, name+", and then registered", []any{p.InCare(), p.Orders[0].Lapsed, len(p.Alerts)}, []any{true, true, 0})
	}
}

func TestATagsAlertOutlastsLaterCare(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(3 * day)
	s.Write(2, "T", "triage", `{"category":"red"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	s.Write(2, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	equal(t, "alerts", openKinds(patient(t, s, "P").Alerts), []string{"stay"})
	s.Write(2, "P", "acknowledge", `{"alert":%q}`, patient(t, s, "P").Alerts[0].ID)
	equal(t, "in care once somebody has looked", patient(t, s, "P").InCare(), false)
	s.Write(2, "P", "discharge", `{"outcome":"home"}`)
	equal(t, "once the merged chart is discharged", alertKinds(patient(t, s, "P")), nil)
}

func TestATagIsStillOneOnceItIsMergedWithAnother(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "U T", "merge", `{"into":"T"}`)
	s.Write(2, "T", "triage", `{"category":"red"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	equal(t, "in care", patient(t, s, "P").InCare(), true)
}

func TestAMergeLeavesOnTheBoardsATagThatHasOnlyDoses(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "T", "drug_dose", `{"drug":"morphine"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	s.Write(2, "P", "acknowledge", `{"alert":%q}`, expectOnBoard(t, "merged", s, "w2", true).Alerts[0].ID)
	expectOnBoard(t, "once somebody has looked", s, "w2", false)
}

func TestADoseBearsOutATagsTriageThatIsStruck(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = s.Now.Add(day)
	triage := s.Write(2, "T", "triage", `{"category":"red"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	dose := s.Write(2, "P", "drug_dose", `{"drug":"morphine"}`)
	s.Write(2, "T", "correction", `{"target":%q}`, triage)
	expectOnBoard(t, "with a dose", s, "w2", true)
	s.Write(2, "P", "correction", `{"target":%q}`, dose)
	expectOnBoard(t, "with that struck too", s, "w2", false)
}

func TestTheLastStaysPaperDoesNotBearOutATagsTriageThatIsStruck(t *testing.T) {
	for _, kind := range []string{"move", "drug_order", "transfusion", "drug_dose"} {
		s := admitted()
		s.Now = s.Now.Add(day)
		s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, 2*time.Hour))
		triage := s.Write(2, "T", "triage", `{"category":"red"}`)
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		s.Write(2, "T", "correction", `{"target":%q}`, triage)
		s.Write(1, "P", kind, `{"drug":"cefazolin","bed":"3","at":%d}`, ago(s, 4*time.Hour))
		expectOnBoard(t, kind, s, "w2", false)
	}
}

func TestAMergeLeavesInItsWardAWristbandWhoseArrivalNamesNone(t *testing.T) {
	for kind, body := range map[string]string{"register": `{"name":"Omar"}`, "move": `{"bed":"4"}`} {
		s := admitted()
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = s.Now.Add(2 * day)
		s.Write(2, "T", "triage", `{"category":"red"}`)
		s.Write(3, "T", kind, "%s", body)
		before := patient(t, s, "T").Place
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		equal(t, kind, expectOnBoard(t, kind, s, "w2", true).Place, before)
	}
}

func TestAReturnThatIsOnlyAMoveIsNotLost(t *testing.T) {
	t.Run("with no time, before the last stay's discharge is typed", func(t *testing.T) {
		s := admitted()
		s.Now = s.Now.Add(3 * day)
		s.Write(2, "P", "move", `{"ward":"w2"}`)
		s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, 2*day))
		expectOnBoard(t, "the new ward's board", s, "w2", true)
	})
	t.Run("dated an hour back, after a forgotten discharge", func(t *testing.T) {
		s := forgottenDischarge()
		s.Write(2, "P", "move", `{"ward":"w2","at":%d}`, ago(s, time.Hour))
		expectOnBoard(t, "the new ward's board", s, "w2", true)
	})
}

func TestMendingTheLastStaysDischargeEndsNoReturn(t *testing.T) {
	for _, way := range []string{"move", "tag", "move on a tag"} {
		for _, struck := range []bool{false, true} {
			for _, when := range []time.Duration{-time.Hour, 0, time.Hour} {
				s := admitted()
				s.Now = s.Now.Add(3 * day)
				left := ago(s, 2*day)
				old := s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, left)
				switch way {
				case "move":
					s.Write(2, "P", "move", `{"ward":"w2"}`)
				case "tag":
					s.Write(2, "T", "vitals", `{"pulse":99}`)
				default:
					s.Write(2, "T", "move", `{"ward":"w2"}`)
				}
				if way != "move" {
					s.Write(2, "T P", "merge", `{"into":"P"}`)
				}
				s.Write(2, "P", "triage", `{"category":"red"}`)
				s.Write(2, "P", "drug_order", `{"drug":"insulin","every_h":8}`)
				if struck {
					s.Write(1, "P", "correction", `{"target":%q}`, old)
				}
				s.Write(1, "P", "discharge", `{"outcome":"transferred","at":%d}`, left+when.Milliseconds())
				what := fmt.Sprint(way, " ", struck, " ", when)
				p := expectOnBoard(t, what, s, "w2", true)
				equal(t, what, []any{p.Triage.Category, len(p.Due) + len(p.DueUnknown), len(p.Alerts) > 0}, []any{"red", 1, true})
			}
		}
	}
}
