package phone

import (
	"errors"
	"slices"
)

// A phone whose disk takes nothing more can promise nothing, but may have the only copy of its writes. So it goes on
// talking, outside any term: it says nothing that rests on what it has failed to store, and is sent nothing to keep.

var (
	errNoRoom    = errors.New("the disk takes nothing more, so this phone can only hand over what it had stored")
	errRoomAgain = errors.New("the disk takes writes again")
)

// A mark is how far one boot had got at some Drain.
type mark struct {
	booted  bool
	counter uint32 // of its next write
}

// durability is how much of this boot is known to be on the disk, and how much a server has taken with no receipt.
type durability struct {
	noRoom  bool
	drained mark // as of the last Drain
	stored  mark // as of the last whose output the host has synced for

	unreceipted unreceipted
}

// noteDrain goes by the host's rule that it syncs after each Drain, or says that it cannot.
func (p *Phone) noteDrain() {
	d := &p.durability
	if !d.noRoom {
		d.stored = d.drained
	}
	d.drained = mark{booted: true, counter: p.outbox.next.Counter}
}

// OutOfRoom tells the phone that the store will not sync after the last Drain, whose messages the host must drop. If it
// returns true, later messages may be sent with no sync. All other output must wait until RoomAgain.
func (p *Phone) OutOfRoom() bool {
	if p.mirror != nil || p.id.Token != nil || p.id.retired || len(p.state.Boots) < 2 && !p.durability.stored.booted {
		return false
	}
	p.durability.noRoom = true
	p.hangUp(errNoRoom)
	return true
}

// RoomAgain tells the phone that the store has synced since the last Drain.
func (p *Phone) RoomAgain() {
	p.durability.noRoom = false
	p.hangUp(errRoomAgain)
}

// shownBoots leaves out a boot that may never reach the disk. Its next would lack it, and be taken for a clone.
func (p *Phone) shownBoots() []uint64 {
	if d := p.durability; d.noRoom && !d.stored.booted {
		return p.state.Boots[:len(p.state.Boots)-1]
	}
	return p.state.Boots
}

// storedOf is some writes, less those that have not been called local. Staff may enter those again.
func (p *Phone) storedOf(writes []*pending) []*pending {
	if !p.durability.noRoom {
		return writes
	}
	return slices.DeleteFunc(slices.Clone(writes), func(w *pending) bool {
		return w.id.Boot == p.outbox.next.Boot && w.id.Counter >= p.durability.stored.counter
	})
}
