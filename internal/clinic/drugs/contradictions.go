package drugs

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Staff stop or correct a FHIR order or dose, whichever version they were shown. That holds against any version that says the same.
// A version that says something else counts. Either way the two systems now disagree, so each resource has one alert.

// A contradiction is what staff did to one version, and another version that says otherwise.
type contradiction struct {
	act, version *record.Record
	counts       bool // the version does, and so the act no longer holds
}

func (c contradiction) records() record.History { return record.History{c.act, c.version} }

// findContradictions also doubts an order whose latest dose is disputed, until somebody acknowledges that.
func (l *List) findContradictions() {
	acts := map[event.ID]*record.Record{} // the last that staff did to each record
	for _, r := range l.chart.History.Of(record.KindCorrection, record.KindOrder) {
		if subject := r.Subject(); subject != (event.ID{}) && !r.ByOutsider() {
			acts[subject] = r
		}
	}
	if len(acts) == 0 {
		return
	}
	for _, versions := range l.resources() {
		find := l.contradictedOrder
		if versions[0].Kind == record.KindDose {
			find = l.contradictedDose
		}
		if c := find(record.Tail(versions, record.LeastReach), acts); c.act != nil {
			l.contradictions = append(l.contradictions, c)
		}
	}
	l.doubtResent()
}

// resources gives the versions of each FHIR order and dose that has several, struck or not, in history order.
func (l *List) resources() (all []record.History) {
	index := map[[3]string]int{}
	for _, r := range l.chart.History {
		name := [3]string{r.Kind, r.ResourceID()}
		if name[1] == "" {
			continue
		}
		if o := l.byID[r.ID]; o != nil {
			name[2] = o.drugKey
		}
		if _, met := index[name]; !met {
			index[name], all = len(all), append(all, nil)
		}
		all[index[name]] = append(all[index[name]], r)
	}
	return slices.DeleteFunc(all, func(versions record.History) bool { return len(versions) < 2 })
}

func (l *List) contradictedOrder(versions record.History, acts map[event.ID]*record.Record) contradiction {
	var current *order // the version that no other has replaced
	var act *record.Record
	for _, r := range versions {
		o := l.byID[r.ID]
		if o != nil && !r.Struck && !o.superseded {
			current = o
		}
		// Correcting its system's stop only leaves the order as it was.
		if next := acts[r.ID]; next != nil && (act == nil || byWriting(act, next) < 0) && (!r.Struck || !ReadOrder(r).Stopped) {
			act = next
		}
	}
	if current == nil || act == nil {
		return l.keptOut(versions)
	}
	orderedSince := !current.record.Untimed() && current.record.At() >= act.Written()
	settled := acts[current.ID] != nil || current.Completed || l.chart.StayEnd(current.record) != nil
	if settled || orderedSince || ReadOrder(current.record).Stopped {
		return l.keptOut(versions)
	}
	first := current // so that sending it yet again raises no other alert
	for first.restates != nil && acts[first.restates.ID] == nil {
		first = first.restates
	}
	return contradiction{act, first.record, current.Open()}
}

func (l *List) contradictedDose(versions record.History, acts map[event.ID]*record.Record) contradiction {
	for i, r := range slices.Backward(versions) {
		if r.Struck || !Given(r) {
			continue
		}
		for j, corrected := range slices.Backward(versions[:i]) {
			// Correcting a halt, or one step of an infusion, says nothing against the others.
			step := corrected.Unfinished() != "" && corrected.Unfinished() != "in-progress"
			if act := acts[corrected.ID]; act != nil && !step && r.MayBeVersionOf(corrected) && !l.isInfused(r) {
				first := j + 1 + slices.IndexFunc(versions[j+1:], r.SaysTheSameAs)
				return contradiction{act, versions[first], true}
			}
		}
	}
	return l.keptOut(versions)
}

func (l *List) isInfused(r *record.Record) bool {
	i := slices.IndexFunc(l.doses, func(d *dose) bool { return d.record == r })
	return i >= 0 && l.doses[i].order != nil && l.doses[i].order.Shape == Infusion
}

// keptOut gives the first version that the last such correction has kept out, unless its system has since changed its word.
func (l *List) keptOut(versions record.History) contradiction {
	last := versions.Last()
	for _, r := range versions {
		if r.Overruled != nil && r.Overruled == last.Overruled {
			return contradiction{act: r.Overruled, version: r}
		}
	}
	return contradiction{}
}

func (l *List) doubtResent() {
	if len(l.contradictions) == 0 {
		return
	}
	acknowledged := l.chart.Site.NewInbox(event.Entity{}, l.chart.History).Acked
	for _, c := range l.contradictions {
		if c.counts || c.version.Kind != record.KindDose || !Given(c.version) || acknowledged[record.AlertID(record.AlertResent, c.records())] {
			continue
		}
		d := newDose(c.version)
		l.findOrder(d, map[*name][]*order{})
		for _, o := range record.Tail(l.byDrug[d.name.key], record.LeastReach) {
			if o.DueState == DueYes && o.ownDose < d.At {
				o.doubt(WhyResent)
			}
		}
	}
}

func (l *List) raiseContradictions(in *record.Inbox) {
	for _, c := range l.contradictions {
		headline := phrase.Say("alert.resentKeptOut")
		if c.counts {
			headline = phrase.Say("alert.resentCounts")
		}
		in.Raise(record.AlertResent, headline, c.records(), l.chart.Describe)
	}
}
