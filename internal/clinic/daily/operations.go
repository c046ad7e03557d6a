package daily

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// addOperations counts each operation once, on the day that it began, with what its note and its addenda tick.
func (p *Patient) addOperations(c clinic.Case) {
	notes := map[event.ID]*record.Record{}
	for _, r := range c.Timeline {
		if r.Kind == record.KindSurgery && !r.Missing {
			notes[r.ID] = r
		}
	}
	var operations []*record.Record
	ticked := map[*record.Record][]string{}
	for _, r := range c.Timeline {
		if notes[r.ID] == nil || r.Struck || r.NotDone() {
			continue
		}
		operation := operationOf(r, notes)
		if operation == nil {
			p.doubt(r, strayAddendum)
			continue
		}
		if operation == r {
			operations = append(operations, r)
		}
		ticked[operation] = append(ticked[operation], codesOf(stays.TicksOf(r))...)
	}
	for _, operation := range operations {
		codes := slices.Compact(slices.Sorted(slices.Values(ticked[operation])))
		for _, code := range codes {
			p.add(operation, fact{source: tick, text: code, with: codes, ofOperation: true})
		}
		if len(codes) == 0 {
			p.doubt(operation, noProcedure)
		}
		if !dated(operation) {
			p.doubt(operation, oddTime)
		}
	}
}

// operationOf follows an addendum, which may be to another, to its operation. That is nil if it is not among the notes.
func operationOf(r *record.Record, notes map[event.ID]*record.Record) *record.Record {
	const longestChain = 100 // which also ends a ring
	for range longestChain {
		if r == nil || r.Field("addendum_to") == "" {
			return r
		}
		r = notes[r.Ref("addendum_to")]
	}
	return nil
}
