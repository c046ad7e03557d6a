package abridge

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// After six weeks nine patients in ten have left, and most of their records are vital signs, notes and doses. A list of
// patients can do without those, if it first makes sure that each such patient has plainly left.

// dropBeforeDischarge drops the routine care that comes before the first discharge among a chain's new entries,
// both in history and by the clock.
func (a *abridger) dropBeforeDischarge(entries []event.Entry) []event.Entry {
	found := slices.IndexFunc(entries[a.kept:], func(e event.Entry) bool { return record.KindOf(e.Kind) == record.KindDischarge })
	if found < 0 {
		return entries
	}
	end := a.kept + found
	discharge := record.NewRecord(&entries[end])
	discharge.Zone = a.zone
	left := discharge.CareTime()
	a.checkClocks(entries)
	if len(a.wrong) > 0 || discharge.Misdated() || discharge.UncheckedTime() {
		return entries
	}
	kept := 0
	for i := range entries {
		e := &entries[i]
		routine := record.Observation(e.Kind) || record.KindOf(e.Kind) == record.KindDose
		if !a.sieved.Has(i, e) && routine && i < end && e.Time <= left && !e.Fields.WrittenWhile(event.ClockSetBack|event.ClockUnchecked) {
			a.omit(e)
			a.assumedLeft = true
		} else {
			entries[kept] = *e
			kept++
		}
	}
	a.checked = kept
	return entries[:kept]
}

// AssumedLeft reports whether any records were left out on the strength of a discharge. The allowance may be nil.
func (a *Allowance) AssumedLeft() bool {
	return a.anyChain(func(c *abridger) bool { return c.assumedLeft })
}

// StopAssuming prepares for another reading, which keeps those records.
func (a *Allowance) StopAssuming() {
	need := a.need
	need.SkipLeft = false
	*a = *NewAllowance(a.Source, need, a.zone)
}
