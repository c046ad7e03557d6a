package drugs_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func TestADoseThatNamesNoOrderIsFiledOrLeftToSort(t *testing.T) {
	const filed, toSort, apart = drugs.DueNo, drugs.DueUnknown, drugs.DueYes
	for _, c := range []struct{ order, dose, want string }{
		{`"drug":"TXA","dose":"1 g"`, `"drug":"tranexamic acid","dose":"1000 mg"`, filed},
		{`"drug":"fentanyl","dose":"100 micrograms"`, `"drug":"fentanyl","dose":"0,1mg"`, filed},
		{`"drug":"fentanyl","dose":"100 mcg"`, `"drug":"fentanyl","dose":"100 µg"`, filed},
		{`"drug":"morphine","route":"IV stat"`, `"drug":"morphine","route":"Intravenous route"`, filed},
		{`"drug":"ketamine","dose":"20 mg"`, `"drug":"ketamine","dose":"5 mg"`, toSort},
		{`"drug":"ketamine","dose":"20 mg"`, `"drug":"ketamine","dose":"2 ml"`, toSort},
		{`"drug":"ceftriaxone"`, `"drug":"Ceftriaxone 1 g powder"`, toSort},
		{`"drug":"morphine","route":"IV infusion"`, `"drug":"morphine","route":"IV bolus"`, toSort},
		{`"drug":"morphine","route":"SC infusion"`, `"drug":"morphine","route":"SC"`, toSort},
		{`"drug":"morphine","rate":"2 mg/h"`, `"drug":"morphine","dose":"2 mg"`, toSort},
		{`"drug":"morphine","route":"IV"`, `"drug":"morphine","route":"IM"`, apart},
		{`"drug":"morphine"`, `"drug":"morphine","order":"none"`, apart},
		{`"drug":"adrenaline"`, `"drug":"noradrenaline"`, apart},
	} {
		w := newWard(t)
		w.write("drug_order", `{%s}`, c.order)
		w.write("drug_dose", `{%s}`, c.dose)
		p := w.chart()
		got := []any{p.Orders[0].DueState, len(p.UnfiledDoses) == 1, w.alerts() == "unfiled"}
		w.expect(c.dose+" after "+c.order, got, []any{c.want, c.want == toSort, c.want == toSort})
	}
}

func TestStaffFileADoseThatFitsTwoOrders(t *testing.T) {
	w := newWard(t)
	course := w.write("drug_order", `{"drug":"morphine","dose":"5 mg","every_h":4}`)
	topUp := w.write("drug_order", `{"drug":"morphine","dose":"5 mg","shape":"as_needed"}`)
	first, next := w.chart().Orders[0].DueAt, w.in(4*time.Hour)
	dose := w.write("drug_dose", `{"drug":"morphine","dose":"5 mg"}`)
	expect := func(what string, due int64, alerts string) {
		t.Helper()
		w.expect(what, []any{w.chart().Orders[0].DueAt, w.alerts()}, []any{due, alerts})
	}
	expect("unfiled", 0, "unfiled")
	w.expect("the candidates", w.chart().Doses[0].CouldBe, []event.ID{course, topUp})
	w.Offline(2)
	w.write("filing", `{"records":[%q],"order":%q}`, dose, topUp)
	expect("filed as a top-up", first, "")
	w.Write(2, "P", "filing", `{"records":[%q],"order":"none"}`, dose)
	expect("filed in two ways at once", 0, "unfiled")
	filing := w.write("filing", `{"records":[%q],"order":%q}`, dose, course)
	expect("filed by someone who saw both", next, "")
	w.write("correction", `{"target":%q}`, filing)
	expect("undone", 0, "unfiled")
	next = w.in(4 * time.Hour)
	w.write("drug_dose", `{"order":%q}`, course)
	expect("a later dose of the course", next, "")
}

func TestADoseThatMayBeAWithheldOrdersIsLeftToSort(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"ketamine","dose":"20 mg"}`)
	w.write("drug_dose", `{"order":%q,"given":false}`, order)
	w.write("drug_dose", `{"drug":"ketamine","dose":"2 ml"}`)
	w.expect("alerts", w.alerts(), "unfiled")
}

func TestAFHIRDoseIsUnderItsRequest(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"ceftriaxone"}`)
	w.write("drug_dose", `{"medicationCodeableConcept":{"text":"Powder, 1 g"},"request":{"reference":"MedicationRequest/%s"}}`, order)
	w.expect("completed", w.chart().Orders[0].Completed, true)
}

func TestADoseWithAnEmptyDateCountsFromItsWritingAndIsRaised(t *testing.T) {
	for _, empty := range []string{"0001-01-01T00:00:00Z", "1899-12-30", "1900-01-01T00:00:00Z", "1970-01-01T01:00:00Z"} {
		w := newWard(t)
		order := w.write("drug_order", `{"drug":"morphine","every_h":4}`)
		next := w.in(4 * time.Hour)
		w.write("drug_dose", `{"order":%q,"at":%q}`, order, empty)
		w.expect(empty, []any{w.chart().Orders[0].DueAt, w.alerts()}, []any{next, "untimed"})
	}
}

// Three phones work apart, often in the same minute, and their writes are then stamped in drawn orders.
func TestTheOrderOfStampsChangesNothing(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 46))
		w := newWard(t)
		shared := w.write("drug_order", `{"drug":"morphine","dose":"5 mg","every_h":4}`)
		start := len(w.Entries)
		drawOutage(w, random, shared)
		want := drugsOf(w.chart())
		for range 4 {
			restamp(w.Entries[start:], random)
			if got := drugsOf(w.chart()); got != want {
				t.Fatalf("seed %d: got\n%s\nwant\n%s", seed, got, want)
			}
		}
	}
}

func drawOutage(w *ward, random *rand.Rand, shared event.ID) {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	known := map[event.PhoneID][]event.ID{1: {shared}, 2: {shared}, 3: {shared}}
	for phone := range known {
		w.Offline(phone)
	}
	for range 20 {
		phone := event.PhoneID(1 + random.IntN(3))
		order := known[phone][random.IntN(len(known[phone]))]
		drug := fmt.Sprintf(`"drug":%q,"dose":%q`, pick("morphine", "Amoxil", "amoxicillin"), pick("5 mg", "1 g"))
		switch random.IntN(8) {
		case 0, 1:
			shape := pick(`"shape":"once"`, `"every_h":4`, `"min_every_h":2,"max_daily":"2 g"`, `"rate":"2 mg/h"`)
			known[phone] = append(known[phone], w.Write(phone, "P", "drug_order", `{%s,%s}`, drug, shape))
		case 2, 3:
			w.Write(phone, "P", "drug_dose", `{%s}`, drug)
		case 4, 5:
			w.Write(phone, "P", "drug_dose", `{"order":%q,"due":%s,"given":%s}`, order, pick("1", "2"), pick("true", "true", "false"))
		case 6:
			w.Write(phone, "P", "drug_order", `{"stop":%q}`, order)
		case 7:
			w.Write(phone, "P", "allergy", `{"substance":%q}`, pick("penicillin", "codeine", "NKDA"))
		}
		w.wait([]time.Duration{-time.Minute, 0, 2 * time.Hour}[random.IntN(3)])
	}
}

// restamp gives some entries each other's positions, keeping each phone's in order.
func restamp(entries []event.Entry, random *rand.Rand) {
	byPhone := map[event.PhoneID][]event.Entry{}
	var turns []event.PhoneID
	for _, e := range entries {
		byPhone[e.ID.Phone] = append(byPhone[e.ID.Phone], e)
		turns = append(turns, e.ID.Phone)
	}
	random.Shuffle(len(turns), func(i, j int) { turns[i], turns[j] = turns[j], turns[i] })
	end := entries[len(entries)-1].Stamped
	for i, phone := range turns {
		entries[i].Event, entries[i].Stamped = byPhone[phone][0].Event, end
		byPhone[phone] = byPhone[phone][1:]
	}
}

// drugsOf leaves out the alerts of late arrival, which are about stamps.
func drugsOf(p *clinic.Patient) string {
	var alerts []string
	for _, alert := range p.Alerts {
		if alert.Kind != record.AlertLate {
			alerts = append(alerts, alert.ID+english.Of(alert.Text))
		}
	}
	text, _ := json.Marshal([]any{p.Orders, p.Doses, p.Brief, alerts})
	return string(text)
}

func TestAnOrderThatIsToSortTakesNoDoseThatMayBeAnothers(t *testing.T) {
	for name, orders := range map[string][2]string{
		"an infusion":    {`"dose":"1 g","shape":"as_needed"`, `"dose":"1 g","rate":"10 ml/h"`},
		"another amount": {`"dose":"1 g","every_h":6`, `"dose":"500 mg","every_h":6`},
		"single doses":   {`"dose":"1 g"`, `"dose":"1 g"`},
	} {
		w := newWard(t)
		w.write("discharge", `{"outcome":"home"}`)
		w.wait(24 * time.Hour)
		w.write("drug_order", `{"drug":"paracetamol",%s}`, orders[0])
		w.wait(24 * time.Hour)
		w.write("register", `{"admit":true,"ward":"A"}`)
		w.write("drug_order", `{"drug":"paracetamol",%s}`, orders[1])
		w.write("drug_dose", `{"drug":"paracetamol","dose":"1 g"}`)
		p := w.chart()
		w.expect(name, []any{len(p.ToSort), p.Orders[1].DueState, len(p.UnfiledDoses)}, []any{1, drugs.DueUnknown, 1})
	}
}
