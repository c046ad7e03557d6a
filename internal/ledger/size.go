package ledger

import (
	"slices"

	"lifeboat/internal/event"
)

// largeBody is the size from which a body in memory is worth counting.
const largeBody = 4 << 10

// ChartBytes is about how much memory a reader of an entity's chart holds on to: what it brings from the disk, and the
// large bodies that it would keep from being freed.
func (l *Ledger) ChartBytes(entity event.Entity) (size int64) {
	number := l.numberOf(entity)
	for _, s := range l.files.charts.within(l.inOrder(), number) {
		size += s.bytesOf(number)
		for i := range s.entries {
			if e := &s.entries[i]; len(e.Body) >= largeBody && slices.Contains(e.Entities, entity) {
				size += int64(len(e.Body))
			}
		}
	}
	return size
}

// FiledBytes is what a reader of an entity's chart brings from the disk.
func (v *View) FiledBytes(entity event.Entity) (size int64) {
	number, known := v.files.charts.find(entity)
	if !known {
		return 0
	}
	for _, s := range v.files.charts.within(v.sheets, number) {
		size += s.bytesOf(number)
	}
	return size
}
