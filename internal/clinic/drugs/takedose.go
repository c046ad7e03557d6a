package drugs

import (
	"slices"
	"strconv"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// TakeDose takes a dose that has just been given off what is due, which costs far less than folding the chart again.
// Only that fold says when the order is next due. It takes none but the one that the record names, by order and number.
// It answers false if it took none, and a dose that is due within the hour may still be this one.
func (b *Brief) TakeDose(r *record.Record) bool {
	const soon = 60 * minute
	if !Given(r) || r.DoneEarlier() || r.ClockJumped() {
		return false
	}
	order, slot := OrderOf(r), r.Field("due")
	named := slices.IndexFunc(b.Due, func(due Due) bool { return due.Order == order && strconv.Itoa(due.Slot) == slot })
	if named >= 0 && order != (event.ID{}) {
		b.Due = slices.Delete(slices.Clone(b.Due), named, named+1)
		return true
	}
	return !slices.ContainsFunc(b.Due, func(due Due) bool { return due.At <= r.At()+soon })
}
