package clinic

import (
	"slices"
	"strconv"
	"time"

	"lifeboat/internal/event"
)

// A Patient is a whole chart. Its lists are in history order and leave out what is struck; Timeline leaves out nothing.
type Patient struct {
	Summary
	Orders       []Order   `json:"orders"`
	Doses        []Dose    `json:"doses"`
	Vitals       *Record   `json:"vitals,omitempty"` // the latest
	Surgeries    []*Record `json:"surgeries"`
	Transfusions []*Record `json:"transfusions"`
	Timeline     []*Record `json:"timeline,omitzero"`
}

// An Order is a drug that was prescribed.
type Order struct {
	ID       event.ID `json:"id"`
	Drug     string   `json:"drug"`
	Dose     string   `json:"dose,omitempty"`
	Route    string   `json:"route,omitempty"`
	EveryH   float64  `json:"every_h,omitempty"`
	Time     int64    `json:"time"`
	Stopped  bool     `json:"stopped,omitempty"`
	LastDose int64    `json:"last_dose,omitempty"` // when it was last given
	// Due names the next dose: one more than the last that is recorded. Two nurses who each give it write the same number.
	Due int `json:"due"`
	// DueAt is when that dose should be given. It is zero if no more are scheduled.
	DueAt int64 `json:"due_at,omitempty"`
}

// A Dose is a drug that was given, or withheld.
type Dose struct {
	ID    event.ID `json:"id"`
	Order event.ID `json:"order,omitzero"`
	Drug  string   `json:"drug"`
	Dose  string   `json:"dose,omitempty"`
	Given bool     `json:"given"`
	At    int64    `json:"at"`
}

// Patient folds a patient's chart, with the charts merged into it and the conflicts of the blood units it names.
func (s Site) Patient(key string) (*Patient, error) {
	who, err := s.person(key)
	if err != nil {
		return nil, err
	}
	doses := who.of(KindDose)
	p := &Patient{
		Summary:      s.summarise(key, who),
		Doses:        make([]Dose, 0, len(doses)),
		Surgeries:    s.Describe(who.of(KindSurgery)),
		Transfusions: s.Describe(who.of(KindTransfusion)),
		Timeline:     who.history,
	}
	if vitals := who.of(KindVitals); len(vitals) > 0 {
		p.Vitals = s.Describe(vitals[len(vitals)-1:])[0]
	}
	for _, r := range doses {
		p.Doses = append(p.Doses, Dose{ID: r.ID, Order: r.Ref("order"), Drug: r.Drug(), Dose: r.Field("dose"), Given: r.Given(), At: r.At()})
	}
	p.Orders = orders(who.of(KindOrder), doses, p.Doses)
	return p, s.addUnitAlerts(p)
}

// addUnitAlerts tells a patient's carers when a unit that they gave is recorded in someone else too.
func (s Site) addUnitAlerts(p *Patient) error {
	done := map[string]bool{"": true}
	for _, r := range p.Transfusions {
		key := r.Key(UnitType)
		if done[key] {
			continue
		}
		done[key] = true
		unit, err := s.Unit(key)
		if err != nil {
			return err
		}
		p.Alerts = append(p.Alerts, slices.DeleteFunc(unit.Alerts, func(a Alert) bool { return a.Kind != AlertUnit })...)
	}
	return nil
}

// orders folds order events, and the doses against them, whose records and readings run in step.
func orders(events, doseRecords history, doses []Dose) []Order {
	list, index, stopped := []Order{}, map[event.ID]int{}, map[event.ID]bool{}
	for _, r := range events {
		if r.Field("stop") != "" {
			stopped[r.Ref("stop")] = true
			continue
		}
		index[r.ID], list = len(list), append(list, r.Order())
	}
	for i, d := range doses {
		if at, ok := index[d.Order]; ok {
			list[at].record(d, doseRecords[i].Field("due"))
		}
	}
	for i := range list {
		if list[i].Stopped = list[i].Stopped || stopped[list[i].ID]; list[i].Stopped {
			list[i].DueAt = 0
		}
	}
	return list
}

// Order reads an order event, as it stood before any dose.
func (r *Record) Order() Order {
	every, _ := r.Number("every_h")
	return Order{
		ID: r.ID, Drug: r.Drug(), Dose: r.Field("dose"), Route: r.Field("route"), EveryH: every, Time: r.At(),
		Stopped: slices.Contains([]string{"stopped", "completed", "cancelled"}, r.Field("status")), Due: 1, DueAt: r.At(),
	}
}

func (o *Order) record(d Dose, due string) {
	if n, err := strconv.Atoi(due); err == nil {
		o.Due = max(o.Due, n+1)
	} else {
		o.Due++
	}
	if d.Given {
		o.LastDose = max(o.LastDose, d.At)
	}
	if o.EveryH > 0 {
		o.DueAt = max(o.DueAt, d.At+int64(o.EveryH*float64(time.Hour.Milliseconds())))
	} else {
		o.DueAt = 0
	}
}

// Drug is the drug that an order or a dose names.
func (r *Record) Drug() string {
	return r.Field("drug", "medicationCodeableConcept", "medicationCodeableConcept.coding.0.display")
}

// Given reports whether a dose was given, as it was unless it says otherwise.
func (r *Record) Given() bool { return r.Field("given") != "false" && r.Field("status") != "not-done" }

// Dose puts a drug, its amount and its route in words.
func (r *Record) Dose() string { return joined(" ", r.Drug(), r.Field("dose"), r.Field("route")) }
