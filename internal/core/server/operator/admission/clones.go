package admission

import (
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	bootsPrefix = "sb"
	maxBoots    = 64 // remembered for each line
)

// Clones spots a second device with a phone's key. Each start of a device is a boot, with a random number. A device shows
// its recent boots, oldest first, and on one device each list carries on from the last.
type Clones struct {
	store   store.Store
	lines   map[event.PhoneID]*line // those that have been read from the store
	unsaved []*line
}

type line struct {
	id    event.PhoneID
	boots []uint64 // oldest first
	// revenants is the latest boot of each device that has come since the line was revoked or retired, and is not erased.
	// None is among the earlier boots of one that follows it.
	revenants []uint64
	greeted   bool // it has shown its boots since this server started, or last closed a term
}

func (l *line) lastBoot() uint64 { return l.boots[len(l.boots)-1] }

// NewClones remembers boots in a store.
func NewClones(st store.Store) *Clones { return &Clones{store: st, lines: map[event.PhoneID]*line{}} }

// line is false while the store cannot be read. With no record, no device has been heard on the line.
func (k *Clones) line(id event.PhoneID) (_ *line, ok bool) {
	if l := k.lines[id]; l != nil {
		return l, true
	}
	l := &line{id: id}
	err := errors.Join(pack.Load(k.store, lineKey(bootsPrefix, id), &l.boots), pack.Load(k.store, lineKey(revenantsPrefix, id), &l.revenants))
	if errors.Is(err, store.ErrUnreadable) {
		return nil, false
	}
	k.lines[id] = l
	return l, true
}

// Check takes the boots of a device that is connecting on a line, and reports whether it may be admitted now.
// If not, it may return a change that the roster needs first, but only while a term is open. Call Save next.
func (k *Clones) Check(h *clients.Client, boots []uint64, termOpen bool) (ok bool, needed *roster.Change) {
	l, readable := k.line(h.Member.Line)
	switch {
	case !readable:
		return false, nil
	case h.Member.Revoked || h.Member.Retired:
		k.noteRevenant(l, boots)
		return true, nil
	case !h.Member.Superseded && l.mayBeOneDevice(boots) && l.onlyRevenantIs(boots):
		if len(l.boots) == 0 || boots[len(boots)-1] != l.lastBoot() || len(l.revenants) > 0 {
			l.revenants = l.revenants[:0]
			k.remember(l, boots)
			h.Rebooted = true
		}
		l.greeted = true
		return true, nil
	case !termOpen:
		return false, nil
	case !l.onlyRevenantIs(boots):
		return false, k.splitRevenant(h.Member.Phone, l, boots)
	case h.Member.Superseded: // it has turned out to exist, so the roll call waits for it again
		return false, &roster.Change{WriteOff: &roster.WriteOff{Line: h.Member.Line, Undo: true}}
	}
	return false, k.split(h, l, boots)
}

// mayBeOneDevice reports whether a list of boots can be that of the device that was last heard on the line.
func (l *line) mayBeOneDevice(boots []uint64) bool {
	if len(l.boots) == 0 || slices.Contains(boots, l.lastBoot()) {
		return true
	}
	// A list with nothing in common passes at first contact: the phone may have started many times under another server.
	shared := slices.ContainsFunc(boots, func(boot uint64) bool { return slices.Contains(l.boots, boot) })
	return !shared && !l.greeted
}

// split leaves a line to the device that is connecting. The one that was last heard on it gets a new line, marked by a
// boot that is not in the other's past.
func (k *Clones) split(h *clients.Client, l *line, boots []uint64) *roster.Change {
	// If the connecting device's present boot is one that has been followed, there are surely two devices. Otherwise the
	// other may have been overwritten from a backup, so it is not waited for until it shows itself.
	surelyTwo := slices.Contains(l.boots, boots[len(boots)-1])
	change := &roster.Change{Clone: &roster.Clone{Phone: h.Member.Phone, Boot: l.lastBoot()}, Superseded: !surelyTwo}
	l.boots = slices.DeleteFunc(l.boots, func(boot uint64) bool { return !slices.Contains(boots, boot) })
	k.remember(l, boots)
	h.Heard = false
	return change
}

// Restate gives the change that puts a second device back on the roster, if this server has admitted it on a line that
// a server's revocation has since made void. It is nil otherwise.
func (k *Clones) Restate(void roster.Clone, known *roster.Roster) *roster.Change {
	l, readable := k.line(void.Line())
	phone := void.Phone
	if _, listed := known.Member(void.Line()); listed || !readable || len(l.boots) == 0 {
		return nil
	}
	if first, listed := known.Member(phone); !listed || first.Revoked || known.LineOf(phone, l.boots) != phone {
		return nil
	}
	// Under an earlier release, the device could take the phone's own line, and the other was then given a new one.
	split := slices.ContainsFunc(known.Members(), func(m roster.Member) bool { return m.Phone == phone && m.Line != phone })
	if own, readable := k.line(phone); !readable || split && slices.Contains(own.boots, l.lastBoot()) {
		return nil
	}
	return &roster.Change{Clone: &roster.Clone{Phone: phone, Boot: l.lastBoot()}}
}

// remember adds a device's list to its line's.
func (k *Clones) remember(l *line, boots []uint64) {
	l.boots = append(without(l.boots, boots), boots...)
	l.boots = l.boots[max(0, len(l.boots)-maxBoots):]
	k.changed(l)
}

func without(boots, others []uint64) []uint64 {
	return slices.DeleteFunc(boots, func(boot uint64) bool { return slices.Contains(others, boot) })
}

func (k *Clones) changed(l *line) { k.unsaved = append(k.unsaved, l) }

// MayHaveLeft notes that a phone may have been with another server since it was last heard.
func (k *Clones) MayHaveLeft(h *clients.Client) {
	if l := k.lines[h.Member.Line]; l != nil {
		l.greeted = false
	}
}

// Save stores the new boots, so that a restarted server can spot a clone too. It must come before the device's welcome,
// and after the change that Check asked for: a crash must not keep a split line's boots and lose the other line.
func (k *Clones) Save() {
	for _, l := range k.unsaved {
		k.store.Put(lineKey(bootsPrefix, l.id), pack.Record(l.boots))
		if l.revenants != nil { // it stays so once it has had any
			k.store.Put(lineKey(revenantsPrefix, l.id), pack.Record(l.revenants))
		}
	}
	k.unsaved = nil
}

func lineKey(prefix string, line event.PhoneID) string {
	return string(binary.BigEndian.AppendUint32([]byte(prefix), uint32(line)))
}
