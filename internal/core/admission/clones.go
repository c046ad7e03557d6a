package admission

import (
	"encoding/binary"
	"slices"

	"lifeboat/internal/core/clients"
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
	lines   clients.Notes[*clients.Client, line]
	unsaved []*clients.Client
}

type line struct {
	boots   []uint64 // oldest first
	greeted bool     // it has shown its boots since this server started, or last closed a term
}

func (l *line) lastBoot() uint64 { return l.boots[len(l.boots)-1] }

// NewClones remembers boots in a store.
func NewClones(st store.Store) *Clones { return &Clones{store: st} }

// Check takes the boots of a device that is connecting on a line, and reports whether it may be admitted now.
// If not, it may return a change that the roster needs first, but only while a term is open.
func (k *Clones) Check(h *clients.Client, boots []uint64, termOpen bool) (ok bool, needed *roster.Change) {
	if h.Member.Revoked {
		return true, nil
	}
	l := k.lines.Of(h)
	if l.boots == nil {
		_ = pack.Load(k.store, bootsKey(h.Member.Line), &l.boots) // with no record, this device is the first that is heard
	}
	switch {
	case !h.Member.Superseded && l.mayBeOneDevice(boots):
		if len(l.boots) == 0 || boots[len(boots)-1] != l.lastBoot() {
			k.remember(h, boots)
		}
		l.greeted = true
		return true, nil
	case !termOpen:
		return false, nil
	case h.Member.Superseded: // it has turned out to exist, so the roll call waits for it again
		return false, &roster.Change{WriteOff: &roster.WriteOff{Line: h.Member.Line, Undo: true}}
	}
	return false, k.split(h, boots)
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
func (k *Clones) split(h *clients.Client, boots []uint64) *roster.Change {
	l := k.lines.Of(h)
	// If the connecting device's present boot is one that has been followed, there are surely two devices. Otherwise the
	// other may have been overwritten from a backup, so it is not waited for until it shows itself.
	surelyTwo := slices.Contains(l.boots, boots[len(boots)-1])
	change := &roster.Change{Clone: &roster.Clone{Phone: h.Member.Phone, Boot: l.lastBoot()}, Superseded: !surelyTwo}
	l.boots = slices.DeleteFunc(l.boots, func(boot uint64) bool { return !slices.Contains(boots, boot) })
	k.remember(h, boots)
	h.Heard = false
	return change
}

// remember adds a device's list to its line's.
func (k *Clones) remember(h *clients.Client, boots []uint64) {
	l := k.lines.Of(h)
	l.boots = slices.DeleteFunc(l.boots, func(boot uint64) bool { return slices.Contains(boots, boot) })
	l.boots = append(l.boots, boots...)
	l.boots = l.boots[max(0, len(l.boots)-maxBoots):]
	k.unsaved = append(k.unsaved, h)
}

// MayHaveLeft notes that a phone may have been with another server since it was last heard.
func (k *Clones) MayHaveLeft(h *clients.Client) { k.lines.Of(h).greeted = false }

// Save stores the new boots, so that a restarted server can spot a clone too.
func (k *Clones) Save() {
	for _, h := range k.unsaved {
		k.store.Put(bootsKey(h.Member.Line), pack.Record(k.lines.Of(h).boots))
	}
	k.unsaved = nil
}

func bootsKey(line event.PhoneID) string {
	return string(binary.BigEndian.AppendUint32([]byte(bootsPrefix), uint32(line)))
}
