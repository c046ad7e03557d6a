package drugs

import (
	"maps"
	"slices"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// allergiesTo gives the allergies that a drug matches. Once a chart has had too many comparisons it gives no more, and
// the chart is marked as too large.
func (l *List) allergiesTo(drug *name) []allergy {
	const mostComparisons, wordsInOne, mostMatches = 20_000, 32, 8
	found, known := l.matches[drug]
	if known {
		return found
	}
	for _, a := range l.allergies {
		if l.compared += 1 + (len(drug.words)+len(a.name.words))/wordsInOne; l.compared > mostComparisons {
			l.overflow = true
			break
		}
		if _, harmful := harms(drug, a.name); harmful {
			found = append(found, a)
		}
	}
	l.matches[drug] = record.Tail(found, mostMatches)
	return l.matches[drug]
}

// markAllergies marks each order that matches an allergy. A lapsed one is marked too, since it leaves on the patient's summary.
func (l *List) markAllergies() {
	for _, o := range l.orders {
		if !o.Open() && !o.Lapsed {
			continue
		}
		var substances []string
		for _, a := range l.allergiesTo(o.name) {
			substances = append(substances, a.Substance)
		}
		slices.Sort(substances)
		o.Allergy = words.Joined(", ", slices.Compact(substances)...)
	}
}

// raiseHazards raises each open order that matches an allergy, and the last dose of each drug that does. A dose's hazard
// goes by its order, so that one decision covers the order and all the doses of its course. The reason that a form
// was given for going on with the order is such a decision. A later course ends no hazard of a dose that followed the allergy.
func (l *List) raiseHazards(in *record.Inbox) {
	raised := map[[2]*record.Record]bool{}
	raise := func(a allergy, r *record.Record, headline phrase.Phrase, former *order) {
		if pair := [2]*record.Record{a.record, r}; !raised[pair] {
			raised[pair] = true
			alert := in.RaiseHazard(record.AlertAllergy, headline, pair[:], l.chart.Describe)
			if answer, given := l.byID[r.ID].answers().To(a.danger()); given && alert.Decision == nil {
				alert.Decision, alert.Acknowledged = answer.Decision(), true
			}
			if former != nil && alert.Decision == nil {
				alert.Decision = l.decisionOn(former, a)
				alert.Acknowledged = alert.Decision != nil
			}
		}
	}
	for _, o := range l.orders {
		if o.Open() {
			for _, a := range l.allergiesTo(o.name) {
				raise(a, o.record, phrase.Say("alert.allergicOrder"), nil)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(l.given)) {
		for i, d := range l.lastOfEachCourse(l.given[key]) {
			cause := d.record
			if l.ofItsCourse(d) {
				cause = d.order.record
			}
			for _, a := range l.allergiesTo(d.name) {
				// Whoever records an allergy with the dose before them knows of both: often that dose is how it was found.
				// Outside systems pass for one author, and are shown no chart.
				overlooked := a.record.ByOutsider() || !l.chart.Knowledge.WroteAfter(a.record, d.record)
				if overlooked && (i == 0 || a.record.Written() <= d.record.Written()) {
					raise(a, cause, phrase.Say("alert.allergicDose"), l.formerOrder(d))
				}
			}
		}
	}
	in.CutShort = in.CutShort || l.overflow
}

// lastOfEachCourse gives, latest first, the last of a drug's doses under each order, and the last that is of no course.
// It gives only the last of all if that matches no allergy.
func (l *List) lastOfEachCourse(doses []*dose) (last []*dose) {
	if len(l.allergiesTo(doses[len(doses)-1].name)) == 0 {
		return doses[len(doses)-1:]
	}
	met := map[*order]bool{}
	for _, d := range slices.Backward(doses) {
		course := l.formerOrder(d).lastSending()
		if l.ofItsCourse(d) {
			course = d.order.lastSending()
		}
		if !met[course] && len(last) < record.LeastReach {
			met[course], last = true, append(last, d)
		}
	}
	return last
}

// formerOrder gives the order that asked for a dose, if that has since been corrected by somebody who knew of the dose, or only
// sent again. The dose then has a hazard of its own, for which what was decided about the order still holds. It is otherwise nil.
func (l *List) formerOrder(d *dose) *order {
	o := d.order
	if o == nil || o.drugKey != d.name.key || l.beyondItsOrder(d) {
		return nil
	}
	knew := func(r *record.Record) bool { return l.chart.Knowledge.WroteAfter(r, d.record) }
	if !o.record.Struck {
		if last := o.lastSending(); last != o && (last.stop == nil || knew(last.stop)) {
			return o
		}
		return nil
	}
	struckKnowingly := func(r *record.Record) bool { return r.Subject() == o.ID && knew(r) }
	if (o.stop == nil || knew(o.stop)) && slices.ContainsFunc(l.chart.History.Of(record.KindCorrection), struckKnowingly) {
		return o
	}
	return nil
}

// decisionOn gives the decision or the reason with which an order went on despite an allergy, even if it has been struck. It may be nil.
func (l *List) decisionOn(o *order, a allergy) *record.Decision {
	if decision := l.chart.History.Decision(record.AlertID(record.AlertAllergy, record.History{a.record, o.record})); decision != nil {
		return decision
	}
	if answer, given := append(finding.AnswersOnceIn(o.record), o.answers()...).To(a.danger()); given {
		return answer.Decision()
	}
	return nil
}

// ofItsCourse reports whether a dose is what its order asked for. One is not if the order was stopped without knowing of it.
func (l *List) ofItsCourse(d *dose) bool {
	o := d.order
	return o != nil && o.drugKey == d.name.key && !o.record.Struck && !l.beyondItsOrder(d) && (o.stop == nil || l.chart.Knowledge.WroteAfter(o.stop, d.record))
}
