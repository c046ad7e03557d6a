package referral

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// addDoses restates the doses, given or withheld, that the next ones depend on: each drug's last, all those of the last day,
// and those that say how each offered order stands.
func (g *gatherer) addDoses(table *drugs.Table) {
	p := g.patient
	orders, lastOf, needed := map[event.ID]drugs.Order{}, map[event.ID]event.ID{}, map[event.ID]bool{}
	for _, o := range p.Orders {
		orders[o.ID] = o
	}
	for _, course := range p.Courses {
		needed[course.Doses.Last().ID] = true
	}
	for _, d := range p.Doses {
		lastOf[d.Order] = d.ID
	}
	foreign := record.Tail(slices.DeleteFunc(g.ofKind(record.KindDose), func(r *record.Record) bool { return r.Origin() == "" }), 8*mostSeen)
	rates := map[event.ID]string{} // of each running infusion
	for _, d := range p.Doses {
		o, r := orders[d.Order], g.own[d.ID]
		switch {
		case o.Shape != drugs.Infusion: // whose amount is the whole bag's
			d.Dose = cmp.Or(d.Dose, o.Dose)
		case d.Given:
			d.Rate = cmp.Or(d.Rate, rates[o.ID], o.Rate)
			rates[o.ID] = d.Rate
		default:
			delete(rates, o.ID)
		}
		recent := d.At > g.Cover.Made-(24*time.Hour).Milliseconds()
		halted := d.Given && o.Withheld != nil && o.Withheld.ID == d.ID // by the same FHIR resource
		if lastOf[o.ID] == d.ID {
			d.At = max(d.At, o.RunningSince) // one that resumes an infusion may give the time of its first start
		}
		telling := g.offers(o) && (lastOf[o.ID] == d.ID || d.At == o.RunningSince || halted)
		if r == nil || !recent && !telling && !needed[d.ID] {
			continue
		}
		drug := cmp.Or(d.Drug, o.Drug)
		body := fields{"drug": drug, "dose": d.Dose, "route": cmp.Or(d.Route, o.Route), "rate": d.Rate, "note": r.Field("note")}
		if !d.Given {
			body["given"], body["reason"] = false, d.Reason
		}
		course, shape := r.Field(record.FieldCourse), r.Field(record.FieldShape)
		if order := g.own[o.ID]; order != nil {
			course, shape = order.Course(), o.Shape
		}
		beside := func(o drugs.Order) bool { return g.offers(o) && o.Time <= d.At && table.SameDrug(o.Drug, drug) }
		cameAsExtra := r.Origin() != "" && r.Field("order") == drugs.NoOrder
		if course == "" && len(d.CouldBe) == 0 && (cameAsExtra || slices.ContainsFunc(p.Orders, beside)) {
			body["order"] = drugs.NoOrder // a top-up, which puts off no order's next dose
		}
		body[record.FieldShape] = shape
		line := g.addCurrent(r, "", record.KindDose, d.At, body)
		line.Course = g.id.abroad(course)
		line.Saw = g.seenBy(r, slices.DeleteFunc(slices.Clone(foreign), func(other *record.Record) bool {
			named := drugs.DrugOf(cmp.Or(other.Referred(), other))
			return named != "" && !table.SameDrug(named, drug)
		}))
		if halt, saw := o.Withheld, line.Saw; halted {
			body["given"], body["reason"] = false, halt.Reason
			line = g.addCurrent(r, "/halt", record.KindDose, max(halt.At, d.At+1), body)
			line.Course, line.Saw = g.id.abroad(course), saw
		}
	}
}

// offers reports whether an order is open, or was until the patient left.
func (g *gatherer) offers(o drugs.Order) bool {
	left := g.patient.LastStay.Discharge
	ended := o.EndsAt != 0 && o.EndsAt <= g.Cover.Made
	return g.own[o.ID] != nil && !o.OnHold && !ended && (o.Open() || left != nil && o.LapsedAt(left.ID))
}

func (g *gatherer) addOrders() {
	for _, o := range g.patient.Orders {
		if !g.offers(o) {
			continue
		}
		body := fields{
			"drug": o.Drug, "shape": o.Shape, "dose": o.Dose, "route": o.Route, "every_h": o.EveryH, "min_every_h": o.MinEveryH,
			"max_daily": o.MaxDaily, "indication": o.Indication, "rate": cmp.Or(o.RunningRate, o.Rate), "end": o.EndsAt, "state": stateOf(o),
		}
		if o.StartsAt > g.Cover.Made {
			body["start"] = o.StartsAt
		}
		if o.Withheld != nil {
			body["reason"] = o.Withheld.Reason
		}
		line := g.line(g.own[o.ID])
		line.Body, line.Course = bodyOf(body), g.id.abroad(g.own[o.ID].Course())
		g.Cover.Orders = append(g.Cover.Orders, line)
	}
}

// stateOf gives what whoever continues an order must know of it, as a case of the sentence "referral.state".
func stateOf(o drugs.Order) string {
	switch {
	case o.Shape != drugs.Infusion && o.Withheld != nil:
		return "withheld"
	case o.Shape != drugs.Infusion:
		return ""
	case o.RunningSince != 0:
		return "running"
	case o.Withheld != nil:
		return "paused"
	}
	return "unstarted"
}
