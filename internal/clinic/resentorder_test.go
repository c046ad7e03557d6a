package clinic_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
)

func TestAFHIROrderThatIsSentAgainAsStoppedIsNotDue(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":"rx1","status":%q,"intent":"order","medicationCodeableConcept":{"text":"enoxaparin"},` +
		`"dosageInstruction":[{"timing":{"repeat":{"frequency":1,"period":1,"periodUnit":"d"}}}]}`
	s := clinictest.New()
	s.Write(0, "P", "register", `{"admit":true}`)
	s.Write(0, "P", "drug_order", request, "active")
	equal(t, "the active order", patient(t, s, "P").Orders[0].DueState, drugs.DueYes)
	s.Write(0, "P", "drug_order", request, "stopped")
	p := patient(t, s, "P")
	if p.Orders[0].DueState == drugs.DueYes && len(p.Alerts) == 0 {
		t.Error("it is still due, with no alert")
	}
}

func TestAnOlderVersionOfAFHIROrderThatComesLateChangesNothing(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":"rx1","status":%q,"drug":"enoxaparin","dose":%q,"every_h":24,"meta":{"versionId":%q}}`
	for status, want := range map[string][]string{"active": {"20 mg"}, "stopped": nil} {
		s := clinictest.New()
		s.Write(0, "P", "register", `{"admit":true}`)
		s.Write(0, "P", "drug_order", request, status, "20 mg", "2")
		s.Write(0, "P", "drug_order", request, "active", "80 mg", "1")
		var open []string
		for _, o := range patient(t, s, "P").Orders {
			if o.Open() {
				open = append(open, o.Dose)
			}
		}
		equal(t, "the open orders", open, want)
	}
}

func TestALaterFHIROrderWhoseVersionsBeginAgainIsOpen(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":"rx1","status":%q,"drug":"enoxaparin","every_h":24,`
	for _, marks := range []string{`"meta":{"versionId":%q,"lastUpdated":%q}}`, `"meta":{"versionId":%q},"authoredOn":%q}`} {
		s := clinictest.New()
		s.Write(0, "P", "drug_order", request+marks, "stopped", "2", "2026-02-27T10:00:00Z")
		s.Write(0, "P", "drug_order", request+marks, "active", "1", "2026-03-01T02:00:00Z")
		equal(t, "whether it is open", patient(t, s, "P").Orders[1].Open(), true)
	}
}

func TestAFHIROrderThatIsSentAgainUnchangedGoesOnAsItStood(t *testing.T) {
	const (
		request  = `{"resourceType":"MedicationRequest","id":"rx1","status":"active","drug":"morphine",%s}`
		infusion = `"shape":"infusion","rate":"5 mg/h"`
		once     = `"shape":"once","dose":"5 mg"`
		course   = `"every_h":4,"dose":"5 mg"`
		anew     = `,"authoredOn":"2026-03-01T02:03:00Z"`
	)
	for _, c := range []struct{ first, between, again, want string }{
		{infusion, "drug_dose", infusion, "running"},
		{infusion, "drug_dose", infusion + anew, "running"},
		{infusion, "drug_dose", `"shape":"infusion","rate":"8 mg/h"`, "due"},
		{infusion, "drug_dose drug_order", infusion, "over"},
		{infusion, "drug_dose drug_order", infusion + anew, "due"},
		{infusion, "drug_dose discharge register", infusion, "due"},
		{once, "drug_dose", once, "over"},
		{once, "drug_dose", once + anew, "due"},
		{once, "", once, "due"},
		{course, "drug_order", course, "over"},
		{course, "drug_order", course + anew, "due"},
	} {
		s := clinictest.New()
		s.Write(0, "P", "register", `{"admit":true}`)
		first := s.Write(0, "P", "drug_order", request, c.first)
		for kind := range strings.FieldsSeq(c.between) {
			field := cmp.Or(map[string]string{"drug_dose": "order", "drug_order": "stop"}[kind], "note")
			s.Write(1, "P", kind, `{"admit":true,%q:%q}`, field, first)
		}
		for range 2 {
			s.Write(0, "P", "drug_order", request, c.again)
			p, got := patient(t, s, "P"), "over"
			for _, o := range p.Orders {
				if o.Open() {
					got = map[bool]string{true: "running"}[o.RunningRate == "5 mg/h"] + map[bool]string{true: "due"}[o.DueState == drugs.DueYes]
				}
			}
			contradicts := map[bool]int{true: 1}[strings.Contains(c.between, "drug_order") && c.want == "over"]
			equal(t, fmt.Sprint(c), []any{got, len(p.Alerts)}, []any{c.want, contradicts})
		}
	}
}

func TestASecondFirstVersionOfAFHIROrderIsNewUnlessItIsARetry(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":"rx1","status":%q,"drug":"enoxaparin","dose":%q,"every_h":24,"meta":{"versionId":%q}}`
	for dose, open := range map[string]bool{"80 mg": false, "20 mg": true} {
		s := clinictest.New()
		s.Write(0, "P", "drug_order", request, "active", "80 mg", "1")
		s.Write(0, "P", "drug_order", request, "stopped", "80 mg", "2")
		s.Write(0, "P", "drug_order", request, "active", dose, "1")
		equal(t, "whether "+dose+" is open", patient(t, s, "P").Orders[2].Open(), open)
	}
}

const morphineRequest = `{"resourceType":"MedicationRequest","id":"rx1","status":"active","drug":"morphine","route":"IV",%s}`

func TestAWithheldFHIROrderFallsDueWhenItIsGivenAnotherStart(t *testing.T) {
	const first, later = "2026-03-01T01:00:00Z", "2026-03-01T06:00:00Z"
	for _, regimen := range []string{`"dose":"5 mg"`, `"rate":"5 mg/h"`} {
		request := fmt.Sprintf(morphineRequest, regimen+`,"dosageInstruction":[{"timing":{"event":[%q]}}]`)
		for _, c := range []struct {
			given bool
			start string
			due   bool
		}{{false, later, true}, {false, first, false}, {true, later, false}} {
			s := clinictest.New()
			s.Write(1, "P", "drug_dose", `{"order":%q,"given":%t}`, s.Write(0, "P", "drug_order", request, first), c.given)
			for i := range 2 {
				s.Write(0, "P", "drug_order", request, c.start)
				equal(t, fmt.Sprint(regimen, c), patient(t, s, "P").Orders[i+1].DueState == drugs.DueYes, c.due)
			}
		}
	}
}

func TestAScheduledFHIROrderThatIsSentAgainKeepsItsNextTime(t *testing.T) {
	for _, dose := range []string{`"given":false`, `"route":"IM"`} {
		s := clinictest.New()
		const course = `"every_h":6,"dose":"5 mg","authoredOn":"2026-03-01T00:00:00Z"`
		s.Write(1, "P", "drug_dose", `{"order":%q,%s}`, s.Write(0, "P", "drug_order", morphineRequest, course), dose)
		next := patient(t, s, "P").Orders[0].DueAt
		s.Write(0, "P", "drug_order", morphineRequest, course)
		equal(t, dose, patient(t, s, "P").Orders[1].DueAt, next)
	}
}

func TestCorrectingOneOfTwoEqualVersionsOfAnOrderLeavesItsDoseToTheOther(t *testing.T) {
	for _, regimen := range []string{`"dose":"5 mg"`, `"rate":"5 mg/h"`} {
		for story, due := range map[string]bool{
			"send send give correct": false, "send give send correct": false, "send send give correct correct send": false,
			"other send give correct": true, "send give anew correct": true,
			"admit send give leave admit send correct": true, "admit leave admit send send give correct": false,
		} {
			equal(t, regimen+story, dueAfter(t, regimen, story), due)
		}
	}
}

func TestAStopOutlastsTheCorrectionOfOneOfTwoEqualVersionsWithAnAlert(t *testing.T) {
	for _, regimen := range []string{`"every_h":4,"dose":"5 mg"`, `"rate":"5 mg/h"`} {
		for _, story := range []string{"send send give stop correct", "send send give stop correct send send", "send give correct send send"} {
			p := tellOrder(t, regimen, story)
			equal(t, regimen+story, []any{slices.ContainsFunc(p.Orders, drugs.Order.Open), alertsOfKind(p, "resent")}, []any{false, 1})
		}
	}
}

func TestADoseNamesItsOrderByItsOwnSystemsID(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P", "drug_order", morphineRequest, `"dose":"5 mg"`)
	s.Write(0, "P", "drug_order", morphineRequest, `"dose":"8 mg"`)
	s.Write(0, "P", "drug_order", `{"drug":"morphine","dose":"8 mg","every_h":4}`)
	s.Write(0, "P", "drug_dose", `{"resourceType":"MedicationAdministration","request":{"reference":"https://ehr.example/MedicationRequest/rx1/_history/2"}}`)
	p := patient(t, s, "P")
	equal(t, "its order, and the alerts", []any{p.Doses[0].Order, p.Orders[1].Completed, len(p.Alerts)}, []any{p.Orders[1].ID, true, 0})
}

func dueAfter(t *testing.T, regimen, story string) bool {
	orders := tellOrder(t, regimen, story).Orders
	return orders[len(orders)-1].DueState == drugs.DueYes
}

// tellOrder tells a story of one FHIR order. A stop or a correction is of the version that was given.
func tellOrder(t *testing.T, regimen, story string) *clinic.Patient {
	s := clinictest.New()
	versions := map[string]string{"send": regimen, "other": strings.Replace(regimen, "5", "8", 1), "anew": regimen + `,"authoredOn":"2026-03-01T02:03:00Z"`}
	var last, given event.ID
	for step := range strings.FieldsSeq(story) {
		switch step {
		case "give":
			given = last
			s.Write(1, "P", "drug_dose", `{"order":%q}`, given)
		case "admit":
			s.Write(1, "P", "register", `{"admit":true,"stay":"new"}`)
		case "leave":
			s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		case "stop":
			s.Write(1, "P", "drug_order", `{"stop":%q}`, given)
		case "correct":
			s.Write(1, "P", "correction", `{"target":%q}`, given)
		default:
			last = s.Write(0, "P", "drug_order", morphineRequest, versions[step])
		}
	}
	return patient(t, s, "P")
}
