package clinic_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
)

func TestAReturnFromPaperIsToSortIfTheLastStayWasTypedWithNoTime(t *testing.T) {
	s := admitted()
	s.Write(1, "P", "discharge", `{"outcome":"home","at":%d}`, ago(s, 3*time.Hour))
	s.Write(1, "P", "register", `{"admit":true,"at":%d}`, ago(s, time.Hour))
	p := patient(t, s, "P")
	equal(t, "back", []any{p.InCare(), len(p.Due), len(p.ToSort)}, []any{true, 0, 1})
}

func TestAnOrderThatLapsesAsItIsWrittenIsRaised(t *testing.T) {
	for before, want := range map[time.Duration][]string{5 * time.Hour: nil, 7 * time.Hour: {record.AlertStay}, 50 * time.Hour: nil} {
		s := admitted()
		s.Now = s.Now.Add(day)
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = s.Now.Add(2 * day)
		s.Write(1, "P", "register", `{"admit":true}`)
		s.Write(1, "P", "drug_order", `{"drug":"aspirin","every_h":8,"at":%d}`, ago(s, before))
		equal(t, before.String(), alertKinds(patient(t, s, "P")), want)
	}
}

func TestDetailsOnAMergedWristbandThatWasNeverRegisteredAdmitNobody(t *testing.T) {
	s := admitted()
	s.Write(1, "Q", "triage", `{"category":"red"}`)
	s.Write(1, "P Q", "merge", `{"into":"Q"}`)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "Q", "register", `{"age":40}`)
	equal(t, "outcome", patient(t, s, "Q").Discharged, "home")
}

func TestWhatIsRestoredIsWeighedAgainstWhatWasWrittenMeanwhile(t *testing.T) {
	const amoxicillin, gentamicin = `{"drug":"amoxicillin","every_h":8}`, `{"drug":"gentamicin","every_h":24}`
	for name, c := range map[string]struct{ kind, body, order, alert string }{
		"an allergy":  {"correction", `{"target":"ALLERGY"}`, amoxicillin, record.AlertAllergy},
		"an order":    {"correction", `{"target":"ORDER"}`, gentamicin, record.AlertDuplicate},
		"a stop":      {"drug_order", `{"stop":"ORDER"}`, gentamicin, record.AlertDuplicate},
		"a discharge": {"discharge", `{"outcome":"home"}`, gentamicin, record.AlertDuplicate},
	} {
		for _, meanwhile := range []bool{true, false} {
			s := clinictest.New()
			s.Write(1, "P", "register", `{"admit":true}`)
			order := s.Write(1, "P", "drug_order", gentamicin)
			allergy := s.Write(1, "P", "allergy", `{"substance":"amoxicillin"}`)
			ended := s.Write(1, "P", c.kind, "%s", strings.NewReplacer("ORDER", order.String(), "ALLERGY", allergy.String()).Replace(c.body))
			s.Write(1, "P", "move", `{"ward":"1"}`)
			var want []string
			if meanwhile {
				s.Write(1, "P", "drug_order", "%s", c.order)
			}
			if meanwhile || c.alert == record.AlertAllergy {
				want = []string{c.alert}
			}
			s.Write(1, "P", "correction", `{"target":%q}`, ended)
			if !meanwhile {
				s.Write(1, "P", "drug_order", "%s", c.order)
			}
			equal(t, name, alertKinds(patient(t, s, "P")), want)
		}
	}
}

func TestWhatIsTypedAfterAForgottenDischargeBelongsToTheReturn(t *testing.T) {
	s := admitted()
	s.Now = s.Now.Add(day)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(1, "P", "register", `{"admit":true,"ward":"A","bed":"1","at":%d}`, ago(s, 5*time.Hour))
	s.Write(1, "P", "triage", `{"category":"red","at":%d}`, ago(s, 5*time.Hour+10*time.Minute))
	s.Write(1, "P", "drug_order", `{"drug":"aspirin","every_h":8,"at":%d}`, ago(s, 5*time.Hour+10*time.Minute))
	s.Write(1, "P", "move", `{"ward":"B","bed":"7","at":%d}`, ago(s, time.Hour))
	p := patient(t, s, "P")
	equal(t, "back", []any{p.InCare(), p.Place, p.Triage.Category, len(p.Due), len(p.Alerts)}, []any{true, stays.Place{Ward: "B", Bed: "7"}, "red", 0, 1})
	equal(t, "the order waits for the sorting", []int{len(p.DueUnknown), len(p.ToSort)}, []int{1, 1})
}

func TestAReturnUnderANewWristbandNeedNotHaveSeenTheDischarge(t *testing.T) {
	s := admitted()
	s.Offline(2)
	s.Write(1, "P", "discharge", `{"outcome":"home"}`)
	s.Write(2, "Q", "register", `{"admit":true,"ward":"A"}`)
	s.Write(2, "Q", "move", `{"bed":"7"}`)
	s.Write(3, "Q P", "merge", `{"into":"P"}`)
	p := patient(t, s, "P")
	equal(t, "back", []any{p.InCare(), len(p.Alerts)}, []any{true, 0})
}

func TestAnArrivalInAnotherWardIsRaisedOnceThePatientHasMoved(t *testing.T) {
	for body, want := range map[string][]string{
		`{"admit":true,"ward":"2"}`:               {record.AlertPlace},
		`{"admit":true,"ward":"Ward 1"}`:          nil,
		`{"admit":true}`:                          nil,
		`{"admit":true,"ward":"2","name":"Lina"}`: {record.AlertIdentity},
	} {
		s := admitted()
		s.Write(1, "P", "move", `{"ward":"1","bed":"4"}`)
		s.Write(2, "P", "register", "%s", body)
		p := patient(t, s, "P")
		equal(t, body, []any{alertKinds(p), p.InWard("1"), p.InWard("2")}, []any{want, true, want != nil})
		s.Write(2, "P", "move", `{"ward":"2"}`)
		equal(t, body+", settled", patient(t, s, "P").Claimed, nil)
	}
}

func TestATriageThatLapsesAsItIsWrittenIsRaised(t *testing.T) {
	for before, want := range map[time.Duration][]string{5 * time.Hour: nil, 7 * time.Hour: {record.AlertStay}, 50 * time.Hour: nil} {
		s := admitted()
		s.Now = s.Now.Add(day)
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Now = s.Now.Add(2 * day)
		s.Write(1, "P", "register", `{"admit":true}`)
		s.Write(1, "P", "triage", `{"category":"red","at":%d}`, ago(s, before))
		equal(t, before.String(), alertKinds(patient(t, s, "P")), want)
		s.Write(1, "P", "triage", `{"category":"red"}`)
		equal(t, "triaged again", patient(t, s, "P").Triage.Category, "red")
	}
}
