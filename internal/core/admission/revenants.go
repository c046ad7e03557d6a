package admission

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A retired phone left with nothing that others lack, so no standing need mention it. That is not true of a copy or a
// backup of it, which may have writes of its own. Such a revenant is a revoked phone like any other.

const revenantsPrefix = "sr"

// noteRevenant takes a device with a retired phone's key for a copy. An erased phone says what it is on every connection.
func (k *Clones) noteRevenant(l *line, boots []uint64) {
	if boot := boots[len(boots)-1]; !slices.Contains(l.revenants, boot) {
		l.revenants = append(without(l.revenants, boots), boot)
		k.changed(l)
	}
}

// Erased takes the word of the device with some boots, which has been admitted on a line, that it has erased itself.
func (k *Clones) Erased(id event.PhoneID, boots []uint64) {
	l, ok := k.line(id)
	if !ok {
		return
	}
	l.revenants = without(l.revenants, boots)
	if len(l.boots) > 0 && slices.Contains(boots, l.lastBoot()) {
		l.boots = nil
	}
	k.changed(l)
}

// Revenant reports whether a copy of a retired phone has turned up, before or after the news of its retirement.
// While the notes cannot be read, one may have.
func (k *Clones) Revenant(retired roster.Member) bool {
	l, ok := k.line(retired.Line)
	return !ok || len(l.revenants) > 0 || !l.mayBeOneDevice(retired.ErasedBoots)
}
