package admission

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A retired phone left with nothing that others lack, so no standing need mention it. That is not true of a copy or a
// backup of it, which may have writes of its own. Such a revenant is a revoked phone like any other.
//
// Devices that come with a revoked phone's key get no lines, since a thief could fill the roster with them. They are
// noted all the same, because a revocation that a stolen server made can be lifted.

const revenantsPrefix = "sr"

// noteRevenant remembers a device with a revoked or retired phone's key. An erased phone says what it is on every connection.
func (k *Clones) noteRevenant(l *line, boots []uint64) {
	if boot := boots[len(boots)-1]; !slices.Contains(l.revenants, boot) {
		l.revenants = append(without(l.revenants, boots), boot)
		l.revenants = l.revenants[max(0, len(l.revenants)-maxBoots):]
		k.changed(l)
	}
}

// onlyRevenantIs reports whether no device came while the line was revoked, other than the one with some boots.
func (l *line) onlyRevenantIs(boots []uint64) bool {
	return len(l.revenants) == 0 || len(l.revenants) == 1 && slices.Contains(boots, l.revenants[0])
}

// splitRevenant gives a new line to one of several devices that came under a revocation which has since been lifted.
// Like any device that may have been overwritten from a backup, it is named, and waited for once it shows itself.
func (k *Clones) splitRevenant(phone event.PhoneID, l *line, boots []uint64) *roster.Change {
	k.noteRevenant(l, boots)
	if len(l.revenants) == 1 {
		return nil
	}
	other := l.revenants[0]
	l.revenants = l.revenants[1:]
	k.changed(l)
	return &roster.Change{Clone: &roster.Clone{Phone: phone, Boot: other}, Superseded: true}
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
