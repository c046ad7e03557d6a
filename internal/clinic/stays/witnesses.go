package stays

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// Vital signs between two discharges show that the patient was still here, or back. But phones drop old ones, and must give
// a stay the same end as the server. So only the first and the last set after each discharge count, whatever they say and
// whether or not they stand, and whatever thins a chart keeps those.

// A witnessFinder is shown one wristband's records in history order.
type witnessFinder[T any] struct {
	discharged bool
	closed     []T // those that another discharge has followed
	open       []T // those since the last
}

func (f *witnessFinder[T]) add(kind string, item T) {
	switch {
	case kind == record.KindDischarge:
		f.discharged, f.closed, f.open = true, append(f.closed, f.open...), nil
	case kind == record.KindVitals && f.discharged:
		f.open = append(record.Head(f.open, 1), item)
	}
}

// KeepWitnesses marks those vital signs in a chain. Unless it is to look ahead, it leaves out those that no discharge has followed.
func KeepWitnesses(chain []event.Entry, keep []bool, lookAhead bool) {
	var f witnessFinder[int]
	for i := range chain {
		f.add(record.KindOf(chain[i].Kind), i)
	}
	if lookAhead {
		f.add(record.KindDischarge, 0)
	}
	for _, i := range f.closed {
		keep[i] = true
	}
}

// isWitness reports whether a set of vital signs is one of them.
func (c *Chart) isWitness(r *record.Record) bool {
	if c.witnesses == nil {
		c.witnesses = map[*record.Record]bool{}
		chains := map[string]*witnessFinder[*record.Record]{}
		for _, r := range c.history {
			key := r.WrittenKey(record.PatientType)
			if chains[key] == nil {
				chains[key] = &witnessFinder[*record.Record]{}
			}
			chains[key].add(r.Kind, r)
		}
		for _, f := range chains {
			for _, witness := range f.closed {
				c.witnesses[witness] = true
			}
		}
	}
	return c.witnesses[r]
}
