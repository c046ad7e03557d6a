package clinic_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
)

// backOnATag is a patient who left two days ago, and has been in another ward for seven hours, with one order.
func backOnATag() (_ *clinictest.Story, triage event.ID) {
	s := admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = s.Now.Add(2 * day)
	triage = s.Write(2, "T", "triage", `{"category":"yellow"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	s.Write(2, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	s.Now = s.Now.Add(7 * time.Hour)
	return s, triage
}

func TestAStayThatBeganOnATagGoesOnAsAnyOther(t *testing.T) {
	for _, c := range []struct {
		kind, body string
		place      clinic.Place
	}{
		{"register", `{"admit":true,"ward":"w3","bed":"1"}`, clinic.Place{Ward: "w3", Bed: "1"}},
		{"register", `{"admit":true}`, clinic.Place{Ward: "w2"}},
		{"move", `{"bed":"4"}`, clinic.Place{Ward: "w2", Bed: "4"}},
	} {
		s, _ := backOnATag()
		s.Write(2, "P", c.kind, "%s", c.body)
		p := patient(t, s, "P")
		equal(t, c.body, []any{p.Place, p.Triage.Category, len(p.Due), len(p.Alerts), len(staysOf(t, s, "P"))}, []any{c.place, "yellow", 1, 0, 2})
	}
}

func TestCorrectingATagsTriageEndsNoStayThatHasOtherCare(t *testing.T) {
	s, triage := backOnATag()
	s.Write(2, "P", "triage", `{"category":"red"}`)
	s.Write(2, "T", "correction", `{"target":%q}`, triage)
	p := patient(t, s, "P")
	equal(t, "in care", []any{p.InCare(), p.Place.Ward, p.Triage.Category, len(p.Due), len(p.Alerts)}, []any{true, "w2", "red", 1, 0})

	s = admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	triage = s.Write(2, "T", "triage", `{"category":"yellow"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	s.Write(2, "T", "correction", `{"target":%q}`, triage)
	s.Now = s.Now.Add(day)
	s.Write(2, "P", "drug_order", `{"drug":"cefazolin"}`)
	equal(t, "in care with no other", patient(t, s, "P").InCare(), false)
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

func TestRetypingTheLastDischargeLeavesAReturnOnATagInCare(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(day)
	left := s.Now.UnixMilli()
	discharge := s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Now = s.Now.Add(4 * time.Hour)
	s.Write(2, "T", "triage", `{"category":"red"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	s.Write(1, "P", "correction", `{"target":%q}`, discharge)
	s.Write(1, "P", "discharge", `{"outcome":"left","at":%d}`, left)
	p := patient(t, s, "P")
	equal(t, "in care", []any{p.InCare(), openKinds(p.Alerts)}, []any{true, []string{"place", "stay"}})
}

func TestARegistrationThatMissedTheMergeEndsNoOrderOfATagsStay(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Offline(3)
	s.Write(2, "T", "triage", `{"category":"yellow"}`)
	s.Write(2, "T P", "merge", `{"into":"P"}`)
	s.Write(2, "P", "drug_order", `{"drug":"cefazolin","every_h":8}`)
	s.Now = s.Now.Add(7 * time.Hour)
	s.Write(3, "P", "register", `{"admit":true,"ward":"w2"}`)
	p := patient(t, s, "P")
	equal(t, "the stay", []any{len(p.Due), len(p.Alerts), len(staysOf(t, s, "P"))}, []any{1, 0, 2})
}

func TestAMoveOrARetypedTriageBearsOutATagsTriageThatIsStruck(t *testing.T) {
	for _, kind := range []string{"triage", "move"} {
		s := admitted()
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = s.Now.Add(day)
		at := ago(s, time.Hour)
		triage := s.Write(2, "T", "triage", `{"category":"yellow","at":%d}`, at)
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		s.Write(2, "P", kind, `{"category":"red","bed":"4","at":%d}`, at)
		s.Write(2, "T", "correction", `{"target":%q}`, triage)
		p := patient(t, s, "P")
		equal(t, kind, []any{p.InCare(), p.Place.Ward}, []any{true, "w2"})
	}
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

func TestATagThatIsMergedBeforeItsTriageIsAReturn(t *testing.T) {
	merged := func() *clinictest.Story {
		s := admitted()
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = s.Now.Add(day)
		s.Write(2, "T", "vitals", `{"pulse":130}`)
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		return s
	}
	s := merged()
	s.Write(2, "P", "triage", `{"category":"green","at":%d}`, ago(s, 2*day))
	expectOnBoard(t, "with only the last stay's paper", s, "w2", false)
	s.Write(2, "P", "triage", `{"category":"red"}`)
	s.Write(2, "P", "drug_order", `{"drug":"insulin","every_h":8}`)
	p := expectOnBoard(t, "triaged", s, "w2", true)
	equal(t, "the stay", []any{p.Triage.Category, len(p.Due), len(p.Alerts), len(staysOf(t, s, "P"))}, []any{"red", 1, 0, 2})
	s.Write(2, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "P", "drug_order", `{"drug":"aspirin"}`)
	expectOnBoard(t, "with a drug to take home", s, "w2", false)

	s = merged()
	s.Now = s.Now.Add(day)
	s.Write(2, "P", "drug_order", `{"drug":"aspirin"}`)
	expectOnBoard(t, "long after the merge", s, "w2", false)
	s.Write(2, "P", "triage", `{"category":"red","at":%d}`, ago(s, day))
	expectOnBoard(t, "from paper, dated at the merge", s, "w2", true)
}

func TestMergingASlipFromTheLastStayBeginsNoOther(t *testing.T) {
	for _, c := range []struct {
		timed   bool // the discharge
		reading time.Duration
		back    bool
	}{{true, 60 * time.Hour, false}, {true, time.Hour, true}, {false, time.Hour, true}, {false, 7 * time.Hour, true}} {
		for kind, body := range map[string]string{"triage": `{"category":"red"}`, "drug_order": `{"drug":"aspirin"}`} {
			s := admitted()
			s.Now = s.Now.Add(3 * day)
			if c.timed {
				s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, 2*day))
			} else {
				s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			}
			s.Write(2, "T", "vitals", `{"pulse":80,"at":%d}`, ago(s, c.reading))
			s.Write(2, "T P", "merge", `{"into":"P"}`)
			s.Write(2, "P", kind, "%s", body)
			expectOnBoard(t, fmt.Sprint(c, kind), s, "w2", c.back)
		}
	}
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
				equal(t, what, []any{p.Triage.Category, slices.ContainsFunc(p.Due, func(d drugs.Due) bool { return d.Drug == "insulin" }),
					slices.Contains(openKinds(p.Alerts), "place")}, []any{"red", true, true})
				s.Write(2, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, time.Hour))
				expectOnBoard(t, what+", and gone again", s, "w2", false)
			}
		}
	}
}
