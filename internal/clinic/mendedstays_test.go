package clinic_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/harness/knownbug"
)

// leftTwoDaysAgo has a stay that began three days ago, and whose discharge has its time.
func leftTwoDaysAgo() (s *clinictest.Story, dischargeAgain func()) {
	s = admitted()
	s.Now = s.Now.Add(3 * day)
	left := ago(s, 2*day)
	dischargeAgain = func() { s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, left) }
	dischargeAgain()
	return s, dischargeAgain
}

func TestNoReturnIsLostToTheLastStaysDischarge(t *testing.T) {
	for name, tell := range map[string]func() *clinictest.Story{
		"typed again between a tag's merge and its triage": func() *clinictest.Story {
			s, dischargeAgain := leftTwoDaysAgo()
			s.Write(2, "T", "vitals", `{"pulse":99}`)
			s.Write(2, "T P", "merge", `{"into":"P"}`)
			dischargeAgain()
			s.Write(2, "P", "triage", `{"category":"red"}`)
			return s
		},
		"dated after a tag's first record, though not its second": func() *clinictest.Story {
			s, _ := leftTwoDaysAgo()
			s.Write(2, "T", "note", `{"at":%d}`, ago(s, 50*time.Hour))
			s.Write(2, "T", "vitals", `{"pulse":99}`)
			s.Write(2, "T P", "merge", `{"into":"P"}`)
			s.Write(2, "P", "triage", `{"category":"red"}`)
			return s
		},
		"forgotten, before a move that is dated an hour back": func() *clinictest.Story {
			s := admitted()
			s.Now = s.Now.Add(3 * day)
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			s.Write(2, "P", "move", `{"ward":"w2","at":%d}`, ago(s, time.Hour))
			s.Write(2, "P", "triage", `{"category":"red"}`)
			return s
		},
		"typed again, of a stay with no registration": func() *clinictest.Story {
			s := clinictest.New()
			s.Write(1, "P", "move", `{"ward":"w1"}`)
			s.Now = s.Now.Add(3 * day)
			left := ago(s, 2*day)
			s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, left)
			s.Write(2, "P", "register", `{"ward":"w2","admit":true}`)
			s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, left)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := expectOnBoard(t, "the board", tell(), "w2", true)
			equal(t, "in care, or raised", p.Discharged == "" || slices.Contains(openKinds(p.Alerts), "stay"), true)
			if strings.HasPrefix(name, "typed again") { // which tells nothing new
				equal(t, "discharged", p.Discharged, "")
			}
		})
	}
}

func TestAReturnThatIsOnlyAMoveIsNotLost(t *testing.T) {
	t.Run("with no time, before the last stay's discharge is typed", func(t *testing.T) {
		s := admitted()
		s.Now = s.Now.Add(3 * day)
		s.Write(2, "P", "move", `{"ward":"w2"}`)
		s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, 2*day))
		p := patient(t, s, "P")
		knownbug.Expect(t, "N393", p.InCare(), "the patient is on no board, with the alerts %v", p.Alerts)
	})
	t.Run("dated an hour back, after a forgotten discharge", func(t *testing.T) {
		s := forgottenDischarge()
		s.Write(2, "P", "move", `{"ward":"w2","at":%d}`, ago(s, time.Hour))
		p := patient(t, s, "P")
		knownbug.Expect(t, "N393", p.InCare(), "the patient is on no board, with the alerts %v", p.Alerts)
	})
}

func TestAStayThatRestsOnASlipIsRaised(t *testing.T) {
	for name, c := range map[string]struct {
		timed, struck bool // the discharge, and the reading
		reading       time.Duration
		want          []string
	}{
		"the discharge has no time": {false, false, 60 * time.Hour, []string{"stay"}},
		"the reading is struck":     {true, true, 60 * time.Hour, []string{"stay"}},
		"the reading is of today":   {true, false, time.Hour, nil},
	} {
		s := forgottenDischarge()
		if c.timed {
			s, _ = leftTwoDaysAgo()
		}
		reading := s.Write(2, "T", "vitals", `{"pulse":80,"at":%d}`, ago(s, c.reading))
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		if c.struck {
			s.Write(2, "P", "correction", `{"target":%q}`, reading)
		}
		s.Write(2, "P", "triage", `{"category":"red"}`)
		equal(t, name, openKinds(expectOnBoard(t, name, s, "w2", true).Alerts), c.want)
		s.Write(2, "P", "discharge", `{"outcome":"home"}`)
		equal(t, name+", and discharged", openKinds(expectOnBoard(t, name, s, "w2", false).Alerts), nil)
	}
}

func TestPaperworkBringsNobodyBack(t *testing.T) {
	for kind, body := range map[string]string{"triage": `{"category":"red"}`, "drug_order": `{"drug":"aspirin"}`} {
		t.Run("a slip after a discharge with no time, and a "+kind, func(t *testing.T) {
			s := admitted()
			s.Now = s.Now.Add(3 * day)
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
			s.Write(2, "T", "vitals", `{"pulse":80,"at":%d}`, ago(s, 60*time.Hour))
			s.Write(2, "T P", "merge", `{"into":"P"}`)
			s.Write(2, "P", kind, "%s", body)
			brief, _ := site(s).Within(s.Thin, clinic.Whereabouts)
			listed, _, err := brief.AnyInCare("P")
			equal(t, "the error", err, nil)
			p := patient(t, s, "P")
			knownbug.Expect(t, "N394", !listed && !p.InCare(), "the patient is on the boards, with the alerts %v", p.Alerts)
		})
	}
	t.Run("a discharge that is dated back, just after a move and an order", func(t *testing.T) {
		s := afterQuietDays("register", moving, ordering, leaving.dated(30*time.Minute))
		alerts := openKinds(patient(t, s, "P").Alerts)
		knownbug.Expect(t, "N394", len(alerts) == 0, "the patient has the alerts %v", alerts)
	})
	t.Run("a discharge with a date alone, after that day's move", func(t *testing.T) {
		s := afterQuietDays("register")
		s.Now = s.Now.Add(12 * time.Hour)
		s.Write(1, "P", "move", `{"ward":"w2","at":%d}`, ago(s, 3*time.Hour))
		s.Write(1, "P", "discharge", `{"outcome":"home","at":%q}`, s.Now.UTC().Format(time.DateOnly))
		alerts := openKinds(patient(t, s, "P").Alerts)
		knownbug.Expect(t, "N394", len(alerts) == 0, "the patient has the alerts %v", alerts)
	})
	t.Run("a slip whose reading is struck", func(t *testing.T) {
		s, _ := leftTwoDaysAgo()
		reading := s.Write(2, "T", "vitals", `{"pulse":99,"at":%d}`, ago(s, 60*time.Hour))
		s.Write(2, "T P", "merge", `{"into":"P"}`)
		s.Write(2, "P", "correction", `{"target":%q}`, reading)
		s.Write(2, "P", "triage", `{"category":"red"}`)
		p := patient(t, s, "P")
		knownbug.Expect(t, "N394", !p.InCare(), "the patient is on the boards, with the alerts %v", p.Alerts)
	})
	t.Run("a move with no time, though the discharge is typed again", func(t *testing.T) {
		s, dischargeAgain := leftTwoDaysAgo()
		s.Write(1, "P", "move", `{"ward":"w1","bed":"2"}`)
		dischargeAgain()
		p := patient(t, s, "P")
		knownbug.Expect(t, "N394", !p.InCare(), "the patient is on the boards, with the alerts %v", p.Alerts)
	})
}
