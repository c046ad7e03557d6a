package clinic_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
)

// A resource is one FHIR order or dose as its own system has it, and what staff have done to it.
type resource struct {
	*clinictest.Story
	t      *testing.T
	random *rand.Rand
	kind   string
	form   string // of its body, which takes a status, an amount and its marks
	marked bool   // its system numbers its versions

	status string
	mg     int
	sent   []string // each version, once
	steps  []string

	overruled bool // staff have stopped or corrected it
}

func drawResources(t *testing.T, kind string, forms []string, play func(*resource)) {
	for seed := range uint64(200) {
		r := &resource{Story: clinictest.New(), t: t, random: rand.New(rand.NewPCG(seed, 1)), kind: kind, mg: 1}
		r.form, r.marked = forms[r.random.IntN(len(forms))], r.random.IntN(2) == 0
		r.Write(0, "P", "register", `{"admit":true}`)
		if play(r); t.Failed() {
			t.Fatalf("seed %d, marked %t, %s: %s", seed, r.marked, r.form, strings.Join(r.steps, ", "))
		}
	}
}

func (r *resource) chart() *clinic.Patient { return patient(r.t, r.Story, "P") }

// publish sends a new version.
func (r *resource) publish(status string, mg int) {
	marks := ""
	if r.marked {
		marks = fmt.Sprintf(`,"meta":{"versionId":"%d"}`, len(r.sent)+1)
	}
	r.status, r.mg, r.sent = status, mg, append(r.sent, fmt.Sprintf(r.form, status, mg, marks))
	r.steps = append(r.steps, fmt.Sprint(status, " ", mg))
	r.Write(0, "P", r.kind, "%s", r.sent[len(r.sent)-1])
}

// retry sends the last version again or, if they are numbered, any. That must change no care.
func (r *resource) retry(care func() string) {
	which, before := len(r.sent)-1, care()
	if r.marked {
		which = r.random.IntN(len(r.sent))
	}
	r.steps = append(r.steps, fmt.Sprint("retry ", which+1))
	r.Write(0, "P", r.kind, "%s", r.sent[which])
	equal(r.t, "the care after a retry", care(), before)
}

func (r *resource) overrule(kind, field string, id event.ID) {
	r.overruled, r.steps = true, append(r.steps, "staff "+field)
	r.Write(1, "P", kind, `{%q:%q}`, field, id)
}

// judge holds a chart to its system's last word until staff overrule that. From then on, anything that counts has an alert.
func (r *resource) judge(care, systemsWord string) {
	alerts := len(r.chart().Alerts)
	switch {
	case !r.overruled:
		equal(r.t, "the care, and the alerts", []any{care, alerts}, []any{systemsWord, 0})
	case alerts > 1 || care != "" && alerts == 0:
		r.t.Errorf("after staff overruled it, %q stands with %d alerts", care, alerts)
	}
}

func TestDrawnVersionsOfAnOrderFollowTheirSystemAndNeverUndoStaffInSilence(t *testing.T) {
	const request = `{"resourceType":"MedicationRequest","id":"rx","medicationCodeableConcept":{"text":"morphine"},"status":%q,"dosageInstruction":[{`
	drawResources(t, "drug_order", []string{
		request + `"doseAndRate":[{"doseQuantity":{"value":%d,"unit":"mg"}}],"timing":{"repeat":{"period":4,"periodUnit":"h"}}}]%s}`,
		request + `"doseAndRate":[{"rateQuantity":{"value":%d,"unit":"mg/h"}}]}]%s}`,
	}, func(r *resource) {
		open := func() []drugs.Order {
			return slices.DeleteFunc(r.chart().Orders, func(o drugs.Order) bool { return !o.Open() })
		}
		amounts := func() (all string) {
			for _, o := range open() {
				all += strings.Fields(o.Dose + o.Rate)[0]
			}
			return all
		}
		care := func() (all string) {
			for _, o := range open() {
				all += fmt.Sprint(o.Dose, o.Rate, o.DueAt > r.Now.UnixMilli(), o.RunningSince)
			}
			return all
		}
		r.publish("active", 1)
		for range 9 {
			switch choice, shown := r.random.IntN(9), open(); {
			case choice < 2:
				r.retry(care)
			case choice < 5:
				r.publish([]string{"active", "active", "stopped"}[choice-2], r.mg+choice%2)
			case len(shown) == 0:
			case choice < 7:
				r.steps = append(r.steps, "give")
				r.Write(1, "P", "drug_dose", `{"order":%q}`, shown[0].ID)
			case choice == 7:
				r.overrule("drug_order", "stop", shown[0].ID)
				equal(r.t, "what is open after a stop", amounts(), "")
			default:
				r.overrule("correction", "target", shown[0].ID)
			}
			r.judge(amounts(), map[string]string{"active": fmt.Sprint(r.mg)}[r.status])
		}
	})
}

func TestDrawnVersionsOfADoseFollowTheirSystemAndNeverUndoStaffInSilence(t *testing.T) {
	drawResources(t, "drug_dose", []string{
		`{"resourceType":"MedicationAdministration","id":"a","medicationCodeableConcept":{"text":"morphine"},"effectiveDateTime":"2026-03-01T02:00:00Z",` +
			`"status":%q,"dosage":{"dose":{"value":%d,"unit":"mg"}}%s}`,
	}, func(r *resource) {
		given := func() string { return amountsGiven(r.chart()) }
		r.publish("completed", 1)
		for range 7 {
			switch choice, shown := r.random.IntN(7), r.chart().Doses; {
			case choice < 2:
				r.retry(given)
			case choice < 5:
				r.publish([]string{"completed", "completed", "entered-in-error"}[choice-2], r.mg+choice%2)
			case len(shown) > 0:
				r.overrule("correction", "target", shown[0].ID)
				equal(r.t, "what was given after a correction", given(), "")
			}
			r.judge(given(), map[string]string{"completed": fmt.Sprint(r.mg, " mg")}[r.status])
		}
	})
}
