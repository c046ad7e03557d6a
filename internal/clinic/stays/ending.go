package stays

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
)

// An Ending is when and how a patient left, or died. Several records may tell of one: paperwork adds to it, and two
// nurses may each record it.
type Ending struct {
	// Dated is the record that gives its time, and Told the one that gives its outcome.
	Dated, Told *record.Record
	// To is where the patient went.
	To string
	// Ticks are those of every record that agrees on the outcome.
	Ticks []Tick
}

// At is the departure's time, in Unix milliseconds.
func (d *Ending) At() int64 { return d.Dated.At() }

// Outcome is how the patient left.
func (d *Ending) Outcome() string { return OutcomeOf(d.Told) }

// LastKnown is the last that a stay tells of its patient: their death, even after they left, or else their departure.
// It is nil while the stay lasts.
func (s *Stay) LastKnown() *Ending { return cmp.Or(s.LaterDeath, s.Ending) }

// end works out how a stay that has ended did so. It is given the chart's deaths, in order of care.
func (c *Chart) end(s *Stay, deaths record.History) {
	var care record.History
	if len(s.leavings) > 1 {
		noProof := func(r *record.Record) bool { return !showsPresence(r) || isVitals(r) && !c.isWitness(r) }
		care = record.Tail(slices.DeleteFunc(slices.Clone(s.Records), noProof), record.LeastReach)
	}
	s.Ending = c.endingOf(s.leavings, care)
	if Died(s.Discharge) {
		if death := c.endingOf(deaths, nil); s.Ending != nil && c.diedAfter(death, s.Ending) {
			s.LaterDeath = death
		} else {
			s.Ending = death
		}
	}
	s.Left, s.Outcome, s.To = s.Ending.At(), s.Ending.Outcome(), s.Ending.To
}

// endingOf reads the records of one departure, of which the last gives the outcome. The earliest gives the time,
// unless one whose author knew of it states another, or follows more of the stay's care. It is nil if there are none.
func (c *Chart) endingOf(records, care record.History) *Ending {
	if len(records) == 0 {
		return nil
	}
	d := &Ending{Dated: records[0], Told: records.Last()}
	ticked := map[string]bool{}
	for _, r := range records {
		if !r.Untimed() && c.knew(r, d.Dated) || c.leftAgain(r, d.Dated, care) {
			d.Dated = r
		}
		if OutcomeOf(r) != d.Outcome() {
			continue
		}
		d.To = cmp.Or(r.Field("to"), d.To)
		added := slices.DeleteFunc(TicksOf(r), func(t Tick) bool { return ticked[t.Code()] })
		for _, tick := range added {
			ticked[tick.Code()] = true
		}
		d.Ticks = append(d.Ticks, added...)
	}
	return d
}

// leftAgain reports whether care between two discharges shows that the patient was still here, or back. Care that was filed
// as paperwork shows that only if the outcome has changed too.
func (c *Chart) leftAgain(r, earlier *record.Record, care record.History) bool {
	return r != earlier && slices.ContainsFunc(care, func(between *record.Record) bool {
		paperwork := c.names.named(between) != nil && between.Untimed() && OutcomeOf(r) == OutcomeOf(earlier)
		return !paperwork && c.after(between, earlier) && c.after(r, between)
	})
}

// diedAfter reports whether a death came after the patient had left. One that is recorded straight after the discharge,
// with no time, mends that. And whoever had not heard of the discharge had the patient here.
func (c *Chart) diedAfter(death, left *Ending) bool {
	mends := death.Dated.Untimed() && death.At()-left.At() <= record.CloseCare.Milliseconds()
	return death.At() > left.At() && !mends && c.knew(death.Dated, left.Dated)
}

// repeatsLeaving reports whether two discharges tell of one departure, though neither author knew of the other's:
// they agree on the outcome, and are too close for a stay to have come between them.
func repeatsLeaving(r, earlier *record.Record) bool {
	apart := r.CareTime() - earlier.CareTime()
	return OutcomeOf(r) == OutcomeOf(earlier) && max(apart, -apart) <= atTheDoor.Milliseconds() && !r.OrderInDoubt() && !earlier.OrderInDoubt()
}
