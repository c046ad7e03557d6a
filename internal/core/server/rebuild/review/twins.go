package review

import (
	"errors"
	"slices"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/model/event"
)

// A server that has not yet recovered a write stamps a clone's other write under the same id, and calls it safe. Once both are
// here, the later would pass for a second stamp, and apply nothing. So each second stamp is compared with the first.

// Twins is what a job has found.
type Twins struct {
	compared event.Spans
	others   []event.Event // that differ from their first stamps
}

// FindTwins returns a job that compares some of those that have not been, or nil. The caller passes its result to HoldTwins.
func (q *Queue) FindTwins() func() (Twins, error) {
	l := q.history.Ledger
	order := l.Order()
	if len(order.Seconds) <= q.compared.Len() {
		return nil
	}
	var pairs [][2]event.Position
	for first, again := range order.Again {
		for _, later := range again {
			if !q.compared.Has(later) && l.Holds(first) && l.Holds(later) {
				pairs = append(pairs, [2]event.Position{first, later})
			}
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	slices.SortFunc(pairs, func(a, b [2]event.Position) int { return a[1].Compare(b[1]) })
	firsts, laters := pairs[0][0].Page(), pairs[0][1].Page()
	pairs = slices.DeleteFunc(pairs, func(pair [2]event.Position) bool { return pair[0].Page() != firsts || pair[1].Page() != laters })
	readFirsts, _ := l.Reader(firsts)
	readLaters, _ := l.Reader(laters)
	return func() (found Twins, _ error) {
		first, errFirsts := readFirsts()
		later, errLaters := readLaters()
		if err := errors.Join(errFirsts, errLaters); err != nil {
			return found, err
		}
		for _, pair := range pairs {
			found.compared = found.compared.Extend(pair[1].Span())
			a, b := ledger.Between(first, pair[0].Span()), ledger.Between(later, pair[1].Span())
			if len(a) > 0 && len(b) > 0 && !sameContent(&a[0].Event, &b[0].Event) {
				found.others = append(found.others, *b[0].AsWritten())
			}
		}
		return found, nil
	}
}

// HoldTwins holds them for review, each under an id of its own. If it fails they are found again.
func (q *Queue) HoldTwins(found Twins) error {
	for i := range found.others {
		if _, err := q.Hold(&found.others[i]); err != nil {
			return err
		}
	}
	q.compared = q.compared.Union(found.compared)
	return nil
}
