package drugs

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// replaceVersions stops each FHIR order that has been sent again, which is FHIR's only way to change or stop one.
// Two systems may use the same id, so the versions must be of one drug too.
func (l *List) replaceVersions() {
	latest, sent := map[[2]string]*order{}, map[[2]string]record.History{}
	l.byRequest = map[string][]*order{}
	for _, o := range l.orders {
		resource := [2]string{o.requestID(), o.drugKey}
		if resource[0] == "" {
			continue
		}
		l.byRequest[resource[0]] = append(l.byRequest[resource[0]], o)
		afresh := o.record.EnteredAfresh(sent[resource])
		sent[resource] = append(sent[resource], o.record)
		if earlier := latest[resource]; earlier != nil {
			orderedAnew := !o.record.Untimed() && o.record.At() > earlier.record.At()
			if o.record.OlderThan(earlier.record) && !orderedAnew && !afresh { // it came late
				o.Stopped, o.stop, o.stoppedAt = true, earlier.record, earlier.record.Written()
				o.superseded = true
				continue
			}
			if o.sameRegimen(&earlier.Prescription) && !earlier.Stopped && l.chart.StayEnd(o.record) == l.chart.StayEnd(earlier.record) {
				o.restates, o.orderedAnew = earlier, orderedAnew
				o.joinSendings()
			}
			earlier.Stopped, earlier.stop, earlier.stoppedAt = true, o.record, o.record.Written()
			o.lastVersion, earlier.superseded = earlier.record, true
		}
		latest[resource] = o
	}
}

// sendings are the versions of a FHIR order that only repeat it. Its system may know nothing of the ward's doses, so
// sending it again ends no doubt about them.
type sendings struct{ first, last *order }

func (o *order) joinSendings() {
	if e := o.restates; !o.orderedAnew && !o.movesStartOf(e) {
		e.sendings = cmp.Or(e.sendings, &sendings{first: e})
		o.sendings, e.sendings.last = e.sendings, o
	}
}

// firstSent gives the earliest version that an order repeats, or the order itself.
func (o *order) firstSent() *order {
	if o.sendings == nil {
		return o
	}
	return o.sendings.first
}

// lastSending gives the latest version that repeats an order, or the order itself. The order may be nil.
func (o *order) lastSending() *order {
	if o == nil || o.sendings == nil {
		return o
	}
	return o.sendings.last
}

// requestID is the id that a FHIR order has in its own system. It is empty for any other order.
func (o *order) requestID() string { return o.record.ResourceID() }

// findDuplicates ties each corrected version of a FHIR order to the one that its correction left, if they say the same.
// That one takes its doses and its stops. An infusion that its system had stopped is left out, or it would seem to run on.
func (l *List) findDuplicates() {
	for _, correction := range l.chart.History.Of(record.KindCorrection) {
		struck := l.byID[correction.Subject()]
		if struck == nil || !struck.record.Struck || struck.requestID() == "" || struck.Shape == Infusion && struck.Stopped {
			continue
		}
		for _, o := range slices.Backward(record.Tail(l.byDrug[struck.drugKey], record.LeastReach)) {
			if o.requestID() != struck.requestID() || byWriting(o.record, correction) > 0 {
				continue
			}
			sameDates := (o.Time == struck.Time || o.record.Untimed() && struck.record.Untimed()) && !o.movesStartOf(struck)
			if sameDates && o.sameRegimen(&struck.Prescription) && !slices.Contains(o.duplicates, struck) {
				o.duplicates = append(o.duplicates, struck)
			}
			break
		}
	}
}

// stopsOfVersions gives the stops that staff wrote for other versions that asked for the same. They stopped the order, whichever
// version they were shown.
func (o *order) stopsOfVersions() (stops record.History) {
	if o.restates != nil && !o.orderedAnew {
		stops = slices.Clone(o.restates.stops)
	}
	for _, duplicate := range o.duplicates {
		stops = append(stops, duplicate.stops...)
	}
	return stops
}

// requested gives the version of a FHIR order that stood when a dose was given, if the dose names it by its own system's id.
func (l *List) requested(d *dose) (found *order) {
	id := record.Inherited(d.record, func(r *record.Record) string { return r.Field(fhir.Request) })
	for _, o := range record.Tail(l.byRequest[id], record.Reach(len(l.doses))) {
		switch {
		case d.name.key != "" && d.name.key != o.drugKey:
		case found != nil && found.drugKey != o.drugKey: // two systems use the id
			return nil
		case found == nil || found.Stopped && found.stoppedAt <= d.At && (!o.Stopped || o.stoppedAt > d.At):
			found = o
		}
	}
	return found
}

// goesOnFrom gives the earlier version whose doses are an order's own, or nil. A one-off that is ordered anew is wanted again,
// but an infusion runs on unless staff had stopped it. A schedule goes on if its dates are unchanged.
// What was only withheld is wanted again if it has another start.
func (o *order) goesOnFrom() *order {
	e := o.restates
	if e == nil || o.movesStartOf(e) && !slices.ContainsFunc(e.doses, func(d *dose) bool { return d.Given }) {
		return nil
	}
	if o.Shape == Once && !o.orderedAnew || o.Shape == Infusion && (!o.orderedAnew || len(e.stops) == 0) ||
		o.Shape == Scheduled && !o.orderedAnew && !o.movesStartOf(e) {
		return e
	}
	return nil
}

// movesStartOf reports whether two versions start at different times, other than because each starts when it was sent.
func (o *order) movesStartOf(e *order) bool {
	return o.StartsAt != e.StartsAt && (o.StartsAt != o.Time || e.StartsAt != e.Time)
}

// Versions gives the last two of each FHIR order that has been sent again. No other order replaces one by coming after it.
func (l *List) Versions() (pairs []record.History) {
	for _, o := range l.orders {
		if o.lastVersion != nil && o.stop == nil {
			pairs = append(pairs, record.History{o.lastVersion, o.record})
		}
	}
	return pairs
}

// withReplaced gives an infusion's doses with the versions that they replaced, since each was a step of it.
func withReplaced(doses []*dose) (steps []*dose) {
	for _, d := range doses {
		own := []*dose{d}
		for _, r := range slices.Backward(d.record.Replaced) {
			if old, next := newDose(r), own[len(own)-1]; d.Given && !r.NotDone() {
				old.name, old.order, old.Order, old.named = d.name, d.order, d.Order, d.named
				if r.OlderThan(next.record) && byGiving(old, next) > 0 {
					old.At, old.sortsAs = next.At, next.sortsAs
				}
				own = append(own, old)
			}
		}
		slices.Reverse(own)
		steps = append(steps, own...)
	}
	slices.SortStableFunc(steps, byGiving)
	return steps
}

// raiseSharedIDs raises the last two doses under each FHIR id, which differ too much to be taken for one. Both count until
// staff correct one, since a dose that was really given must not fall due again.
func (l *List) raiseSharedIDs(in *record.Inbox) {
	infused := map[*record.Record]bool{}
	for _, d := range l.doses {
		if d.Rate != "" || d.order != nil && d.order.Shape == Infusion {
			infused[d.record] = true
		}
	}
	latest, raised := map[string]*record.Record{}, map[string]bool{}
	for _, r := range slices.Backward(l.chart.History.Of(record.KindDose)) {
		id := r.AdministrationID()
		switch later := latest[id]; {
		case id == "":
			continue
		case later != nil && r.NotDone() && !later.NotDone() && later.OlderThan(r):
			in.Raise(record.AlertDose, phrase.Say("alert.retracted"), record.History{later, r}, l.chart.Describe)
		case later == nil || r.NotDone():
		case later.NotDone():
			in.Raise(record.AlertDose, phrase.Say("alert.retracted"), record.History{r, later}, l.chart.Describe)
		case !raised[id] && (!infused[r] || !infused[later]): // one infusion has many steps
			raised[id] = true
			in.Raise(record.AlertRepeat, phrase.Say("alert.sharedID"), record.History{r, later}, l.chart.Describe)
		}
		latest[id] = r
	}
}
