package clinic

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// largestCarried is the most bytes of a note, or of any other attachment, that a snapshot takes.
const largestCarried = 4 << 10

// Carry implements census.Care. A chart in use folds as the whole one does, with every dose and the latest of each sign.
// That of a patient who has left does without those, as a board's fold of it would.
func (c Care) Carry(entity event.Entity, history []event.Entry, inUse bool) []bool {
	keep := make([]bool, len(history))
	if inUse {
		keep = c.Keep(entity, history, 1)
	} else {
		for i := range history {
			keep[i] = !record.Observation(history[i].Kind) && record.KindOf(history[i].Kind) != record.KindDose
		}
		keepEvidence(history, keep)
		keepReturns(entity, history, keep)
		stays.KeepWitnesses(history, keep, true)
	}
	keepDoubtful(entity, history, keep)
	for i := range history {
		e := &history[i]
		if c.Attachment(e.Kind) && (e.Body == nil || len(e.Body) > largestCarried) {
			keep[i] = false
		}
	}
	return keep
}

// keepDoubtful marks the care that leaves a stay's bounds in doubt, which a day's report lists. Of a chart that is tied to
// another, that can be any but the older vital signs, since the discharge may be on the other.
func keepDoubtful(entity event.Entity, history []event.Entry, keep []bool) {
	tied := slices.ContainsFunc(history, abridge.Ties)
	doubtful := map[event.ID]bool{}
	if !tied && slices.ContainsFunc(history, isDischarge) {
		people, _, _ := siteOf(entity, history).Cases(entity.Key) // reading cannot fail
		for _, c := range people {
			for _, stay := range c.Stays {
				for _, r := range stay.Doubtful {
					doubtful[r.ID] = true
				}
			}
		}
	}
	lastVitals := true
	for i, e := range slices.Backward(history) {
		vitals := record.KindOf(e.Kind) == record.KindVitals
		keep[i] = keep[i] || doubtful[e.ID] || tied && e.Body != nil && (!vitals || lastVitals)
		lastVitals = lastVitals && !vitals
	}
}

// DayBegan implements census.Care.
func (c Care) DayBegan(zone string, at int64) int64 {
	in := time.UTC
	if c.ZoneNamed != nil {
		in = c.ZoneNamed(zone)
	}
	return record.StartOfDay(time.Unix(at, 0).In(in), in).Unix()
}
