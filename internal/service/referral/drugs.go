package referral

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// addDoses restates the doses, given or withheld, that the next ones depend on: each drug's and each course's last, all those of the last day,
// and those that say how each offered order stands. It follows addOrders.
func (g *gatherer) addDoses() {
	doses := g.drugs.Doses()
	courseOf := func(d drugs.Dose) string {
		if r := g.own[d.ID]; r != nil && g.own[d.Order] == nil {
			return r.Field(record.FieldCourse)
		}
		return g.orders[d.Order].Course()
	}
	latest, lastOf, needed := map[string]drugs.Order{}, map[string]event.ID{}, map[event.ID]bool{} // the first two are by course
	for _, o := range g.drugs.Orders() {
		latest[o.Course()] = o
	}
	for _, course := range g.drugs.Courses() {
		needed[course.Doses.Last().ID] = true
	}
	for _, d := range doses {
		lastOf[courseOf(d)] = d.ID
	}
	foreign := record.Tail(slices.DeleteFunc(g.ofKind(record.KindDose), func(r *record.Record) bool { return r.Origin() == "" }), 8*mostSeen)
	rates := map[string]string{} // of each running infusion
	for _, d := range doses {
		o, r, course := g.orders[d.Order], g.own[d.ID], courseOf(d)
		switch {
		case o.Shape != drugs.Infusion: // whose amount is the whole bag's
			d.Dose = cmp.Or(d.Dose, o.Dose)
		case d.Given && lastOf[course] == d.ID:
			d.Rate = cmp.Or(d.Rate, o.RunningRate, rates[course], o.Rate)
		case d.Given:
			d.Rate = cmp.Or(d.Rate, rates[course], o.Rate)
			rates[course] = d.Rate
		default:
			delete(rates, course)
		}
		recent, now := d.At > g.Cover.Made-(24*time.Hour).Milliseconds(), latest[course]
		halted := d.Given && now.Withheld != nil && now.Withheld.ID == d.ID // by the same FHIR resource
		// One that resumes an infusion may give the time of its first start. But another course's dose may have set the rate since.
		if lastOf[course] == d.ID && r != nil && now.RunningSince != 0 && g.drugs.LastUnder(now.ID) == r.Identity() {
			d.At = max(d.At, now.RunningSince)
		}
		telling := course != "" && (lastOf[course] == d.ID || d.At == now.RunningSince || halted)
		waits := func(order Line) bool {
			name := g.id.abroad(r.Identity())
			return order.Delays[name] || order.Last == name
		}
		if r == nil || !recent && !telling && !needed[d.ID] && !slices.ContainsFunc(g.Cover.Orders, waits) {
			continue
		}
		drug := cmp.Or(d.Drug, o.Drug)
		body := fields{"drug": drug, "dose": d.Dose, "route": cmp.Or(d.Route, o.Route), "rate": d.Rate, "note": r.Field("note")}
		if !d.Given {
			body["given"], body["reason"] = false, d.Reason
		}
		beside := func(o drugs.Order) bool { return o.Time <= d.At && g.drugs.SameDrug(o.Drug, drug) }
		cameAsExtra := r.Origin() != "" && r.Field("order") == drugs.NoOrder
		if course == "" && len(d.CouldBe) == 0 && (cameAsExtra || slices.ContainsFunc(g.offered, beside)) {
			body["order"] = drugs.NoOrder // a top-up, which puts off no order's next dose
		}
		body[record.FieldShape] = cmp.Or(o.Shape, r.Field(record.FieldShape))
		line := g.addCurrent(r, "", record.KindDose, d.At, body)
		line.Course = g.id.abroad(cmp.Or(r.Field(record.FieldCourse), course)) // a copy may be under an order here only by a guess
		line.Saw = g.seenBy(r, slices.DeleteFunc(slices.Clone(foreign), func(other *record.Record) bool {
			named := drugs.DrugOf(cmp.Or(other.Referred(), other))
			return named != "" && !g.drugs.SameDrug(named, drug)
		}))
		if halt, saw := now.Withheld, line.Saw; halted {
			body["given"], body["reason"] = false, halt.Reason
			line = g.addCurrent(r, "/halt", record.KindDose, max(halt.At, d.At+1), body)
			line.Course, line.Saw = g.id.abroad(course), saw
		}
	}
}

// addOrders offers each order that is open, or was until the patient left.
func (g *gatherer) addOrders() {
	for _, o := range g.drugs.Orders() {
		g.orders[o.ID] = o
		if g.own[o.ID] == nil || !o.Open() || o.OnHold && !isHeld(g.own[o.ID]) || g.hasEnded(o.Prescription) {
			continue
		}
		body := fields{
			"drug": o.Drug, "shape": o.Shape, "dose": o.Dose, "route": o.Route, "every_h": o.EveryH, "min_every_h": o.MinEveryH,
			"max_daily": o.MaxDaily, "indication": o.Indication, "rate": cmp.Or(o.RunningRate, o.Rate), "end": o.EndsAt, "state": stateOf(o),
		}
		if o.OnHold {
			body["status"] = onHold
		}
		if o.StartsAt > g.Cover.Made {
			body["start"] = o.StartsAt
		}
		body[record.FieldSince], body[fhir.Unread], body[fhir.Remarks] = o.WantedFrom(), o.UnreadEvery, o.Remarks
		if o.Withheld != nil {
			body["reason"] = o.Withheld.Reason
		}
		if o.MayHideDoseAt(g.Cover.Made) {
			body[record.FieldDoubt] = o.UnknownWhy
			g.lacksIf(!slices.Contains(doubtsOfAWholeChart, o.UnknownWhy), LacksRecords)
		}
		line := g.line(g.own[o.ID])
		line.Body, line.Course, line.Delays = bodyOf(body), g.id.abroad(o.Course()), g.delaysOf(o)
		line.Last = g.id.abroad(g.drugs.LastUnder(o.ID))
		g.Cover.Orders, g.offered = append(g.Cover.Orders, line), append(g.offered, o)
	}
	g.passOnOffers()
}

// doubtsOfAWholeChart are the reasons to doubt an order that do not come of any missing record.
var doubtsOfAWholeChart = []string{drugs.WhyUnfiled, drugs.WhyClock, drugs.WhyReferred, drugs.WhyResent, drugs.WhyUnconfirmed}

const onHold = "on-hold"

// isHeld tells an order that is on hold from a draft or a proposal, which was never ordered.
func isHeld(order *record.Record) bool {
	return order.Field("status") == onHold && drugs.IntentOf(order) == ""
}

// delaysOf gives an order's Delays. A dose that is only there to read delays nothing, though it may count at the receiver.
func (g *gatherer) delaysOf(o drugs.Order) map[string]bool {
	due := min(cmp.Or(o.DueAt, o.ExpectedAt, g.Cover.Made), g.Cover.Made) // an older dose could make one that is late seem less so
	delays, since := map[string]bool{}, due-int64(o.EveryH*float64(time.Hour.Milliseconds()))
	for _, r := range record.Tail(g.ofKind(record.KindDose).Of(record.KindReferred), mostSeen) {
		if o.Shape == drugs.Scheduled && r.At() > since {
			delays[g.id.abroad(r.Identity())] = false
		}
	}
	for dose, waited := range g.drugs.Delays(o.ID) {
		delays[g.id.abroad(dose.Identity())] = waited
	}
	return delays
}

func (g *gatherer) hasEnded(p drugs.Prescription) bool {
	return p.EndsAt != 0 && p.EndsAt <= g.Cover.Made
}

// endedBy gives the order that a record stops or, as its next version in FHIR, changes. It is nil if there is none.
func (g *gatherer) endedBy(r *record.Record) *record.Record {
	if r.Stops() {
		return g.own[r.Ref("stop")]
	}
	for _, pair := range record.Tail(g.versions, record.LeastReach) {
		if now := g.orders[r.ID]; pair[1].ID == r.ID && (now.Stopped || now.OnHold || isHeld(pair[0]) || now.Text != g.orders[pair[0].ID].Text) {
			return g.own[pair[0].ID]
		}
	}
	return nil
}

// passOnOffers offers what came with the patient, if nobody here has decided about it or ordered its drug.
func (g *gatherer) passOnOffers() {
	for _, offer := range g.patient.Offers {
		offered := drugs.ReadOrder(offer.Order)
		replaces := func(r *record.Record) bool {
			o := g.orders[r.ID]
			return o.Course() == offer.Course || r.Field("continues") == "" && o.Shape == offered.Shape && g.drugs.SameDrug(o.Drug, offered.Drug)
		}
		if g.own[offer.Cover.ID] != nil && offer.Ending == nil && !g.hasEnded(offered) && !slices.ContainsFunc(g.patient.LastStay.Records.Of(record.KindOrder), replaces) {
			g.Cover.Orders = append(g.Cover.Orders, Line{
				Origin: offer.Origin, Kind: record.KindOrder, Course: g.id.abroad(offer.Course),
				Last: g.id.abroad(offer.Last), Delays: renamed(offer.Delays, g.id.abroad),
				Body: withField(offer.Order.Body, record.FieldOriginSite, cmp.Or(offer.Order.Field(record.FieldOriginSite), offer.Cover.Field("from"))),
			})
		}
	}
}

// stateOf gives what whoever continues an order must know of it, as a case of the sentence "referral.state".
func stateOf(o drugs.Order) string {
	switch {
	case o.OnHold:
		return "held"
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
