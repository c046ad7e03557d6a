package order

import "lifeboat/internal/model/event"

// Each write that no phone made is a boot of its own, and a boot takes some hundreds of bytes. So one that has a single
// event with a single stamp, as nearly all do, is kept as a lone instead.
type lone struct {
	term         event.Term
	seq, counter uint32
	check        uint64 // as in KeyCheck
}

func (l lone) position() event.Position { return event.Position{Term: l.term, Seq: l.seq} }

// loneOf finds the one stamp under an outside write's key, if it has only one.
func (x *Index) loneOf(id event.ID) (l lone, ok bool) {
	if id.Phone == 0 {
		l, ok = x.lones[id.Boot]
	}
	return l, ok
}

// addLone reports whether a stamp needs no boot. If its key had a lone, that is put in a boot for it to join.
func (x *Index) addLone(id event.ID, at event.Position) bool {
	if id.Phone != 0 || x.boots[id.OfBoot()] != nil {
		return false
	}
	stamp := lone{term: at.Term, seq: at.Seq, counter: id.Counter}
	first, known := x.lones[id.Boot]
	stamp.check = first.check
	if !known || first == stamp {
		x.lones[id.Boot] = stamp
		return true
	}
	delete(x.lones, id.Boot)
	x.addToBoot(event.ID{Boot: id.Boot, Counter: first.counter}, first.position())
	x.NoteKeyCheck(id, first.check)
	return false
}

// KeyCheck is what the stamped events of an outside write's boot have of their key's hash, beyond that boot. It is zero
// if they have none.
func (x *Index) KeyCheck(id event.ID) uint64 {
	if b := x.boots[id.OfBoot()]; b != nil {
		return b.after.Boot
	}
	return x.lones[id.Boot].check
}

// NoteKeyCheck follows a stamp. Of two that differ it keeps the higher, in whichever order they come.
func (x *Index) NoteKeyCheck(id event.ID, check uint64) {
	if l, isLone := x.loneOf(id); isLone {
		l.check = max(l.check, check)
		x.lones[id.Boot] = l
	} else if b := x.boots[id.OfBoot()]; b != nil {
		b.after.Boot = max(b.after.Boot, check)
	}
}
