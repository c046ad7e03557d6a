package abridge

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// dosesThatDecide is how many of an order's latest doses say all that there is to say of its next one.
const dosesThatDecide = record.LeastReach

// A rankedDose is one of a chain's doses.
type rankedDose struct {
	index int
	depth int  // how many doses of its order, or of its drug if it names none, are later
	named bool // it names its order
}

// decides reports whether what is due can rest on the dose. One that names no order may be the only dose of any.
func (d rankedDose) decides() bool { return !d.named || d.depth < dosesThatDecide }

// rankDoses gives a chain's doses in the order in which they get room: each course's latest, then each one's last but one,
// and so on. A pump that reports every second thus takes no room from the other drugs. One that was corrected counts for nothing.
func rankDoses(entries []event.Entry, amended map[event.ID]bool, zone *time.Location) (ranked []rankedDose) {
	type course struct {
		order event.ID
		drug  string
	}
	courses := map[course][]int{}
	givenAt := make([]int64, len(entries))
	for i := range slices.Backward(entries) {
		if record.KindOf(entries[i].Kind) != record.KindDose {
			continue
		}
		r := record.RecordOf(&entries[i])
		r.Zone = zone
		of := course{order: drugs.OrderOf(&r)}
		if of.order == (event.ID{}) {
			of.drug = drugs.DrugOf(&r)
		}
		courses[of], givenAt[i] = append(courses[of], i), r.CareTime()
	}
	for of, doses := range courses {
		slices.SortStableFunc(doses, func(a, b int) int { return cmp.Compare(givenAt[b], givenAt[a]) })
		depth := 0
		for _, i := range doses {
			ranked = append(ranked, rankedDose{index: i, depth: depth, named: of.order != event.ID{}})
			if !amended[entries[i].ID] {
				depth++
			}
		}
	}
	slices.SortFunc(ranked, func(a, b rankedDose) int { return cmp.Or(cmp.Compare(a.depth, b.depth), cmp.Compare(b.index, a.index)) })
	return ranked
}

// LastCutDose implements record.Abridgement.
func (a *Allowance) LastCutDose() (last event.Position) {
	for _, chain := range a.abridged {
		if last.Before(chain.lastCutDose) {
			last = chain.lastCutDose
		}
	}
	return last
}
