package drugs_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

func TestAnOrderThatIsSentAgainKeepsItsDoubt(t *testing.T) {
	const order = `{"resourceType":"MedicationRequest","id":"rx-1","medicationCodeableConcept":{"text":"ceftriaxone"},"dosageInstruction":[{"text":"1 g IV q8h"}]}`
	for why, raise := range map[string]func(w *ward, order event.ID){
		drugs.WhyUnheard: func(w *ward, _ event.ID) {
			w.doubt.Silences = []silence.Silence{{Name: "amal", InUse: true, Knew: w.in(0), Until: w.in(time.Hour)}}
		},
		drugs.WhyLost: func(w *ward, _ event.ID) { w.write("drug_dose", "") },
		drugs.WhyUnfiled: func(w *ward, _ event.ID) {
			w.write("drug_dose", `{"drug":"ceftriaxone powder","dose":"1 g","route":"IV"}`)
		},
		drugs.WhyParted: func(w *ward, order event.ID) {
			dose := w.write("drug_dose", `{"order":%q}`, order)
			w.Write(1, "Q", "register", `{"admit":true,"ward":"A"}`)
			w.Write(1, "P Q", "split", `{"records":[%q]}`, dose)
		},
	} {
		w := newWard(t)
		id := w.write("drug_order", order)
		w.write("drug_dose", `{"order":%q}`, id)
		w.wait(8 * time.Hour)
		raise(w, id)
		for sent := range 3 {
			o := w.chart().Orders[sent]
			w.expect(why, []any{sent, o.DueState, o.UnknownWhy}, []any{sent, drugs.DueUnknown, why})
			w.wait(5 * time.Minute)
			id = w.write("drug_order", order)
		}
		w.write("drug_dose", `{"order":%q}`, id)
		w.expect(why+", after a later dose", w.chart().Orders[3].DueState, drugs.DueYes)
	}
}
