package phone

import (
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// oldRetiredKey is where 0.4.0 marked a retirement. It is copied into the identity when that is loaded.
const oldRetiredKey = "pe"

// ErrRetired refuses a write on a phone that has erased itself.
var ErrRetired = errors.New("this phone has been retired; record it on another")

// eraseAgain deletes whatever records a power cut has brought back to a retired phone, and reports whether there were
// any. They were all safe without it, and servers take it to hold nothing.
func eraseAgain(st store.Store) (found bool) {
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		if !neededAtBoot(key) {
			st.Delete(key)
			found = true
		}
	}
	return found
}

// retire erases the phone's records, if the server has released every one of them and the outbox has only dismissed writes.
// At a mission's close, the outbox may have writes that are in the checked archive. It may also have pictures that a mirror keeps.
// Otherwise it does nothing, and the server tries again.
func (p *Phone) retire(released event.Spans) {
	held := p.runStore.Holdings().Index.Union(p.shares.Holdings().Spans())
	archived := p.outbox.stamped().Intersect(p.roster.Archived()).Union(p.elsewhere())
	unsafe := p.outbox.writes.len() - archived.Len() - len(p.dismissed()) + p.outbox.unreadable()
	unsafe += len(p.excluded().Marks) + len(p.carried.IDs())
	if !p.self().Retiring || p.link.term != p.roster.Highest() || unsafe > 0 || len(held.Minus(released)) > 0 {
		return
	}
	if p.cannotReadALastCopy() || len(p.unsentAccesses()) > 0 {
		return
	}
	p.id.retired = true
	p.id.save(p.store)
	p.outbox.release(archived) // with no notices, since they are not on three phones
	p.dropDismissed()
	p.erase(released)
	p.checkpoints.Clear()
	p.eraseAccessLog()
	p.heard.Erase(p.store)
	p.send(&wire.Erased{})
}

// cannotReadALastCopy reports whether a run whose reads are failing may have records that are nowhere else. Such a run is
// reported as a bare index, and a server releases an index whether or not it has the bodies.
func (p *Phone) cannotReadALastCopy() bool {
	for _, it := range p.runStore.Suspended() {
		unarchived := event.Spans{it.Span}.Minus(p.roster.Archived())
		if p.roster.Closed() && len(unarchived) > 0 || len(unarchived.Intersect(p.roster.WrittenOff())) > 0 {
			return true
		}
	}
	return false
}

// hasBodiesBeyond reports whether the phone holds more than its server knows, as it does once a run is readable again.
func (p *Phone) hasBodiesBeyond(reported runstore.Holdings) bool {
	held := p.runStore.Holdings()
	return len(held.Whole.Minus(reported.Whole))+len(held.Essential.Minus(reported.Essential))+len(held.Sliced.Minus(reported.Sliced)) > 0
}
