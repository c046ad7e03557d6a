package order

import "lifeboat/internal/model/event"

// Each write that no phone made is a boot of its own, and a boot takes some hundreds of bytes. So one that has a single
// event with a single stamp, as nearly all do, is kept as a lone instead.
type lone struct {
	term         event.Term
	seq, counter uint32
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
	if !known || first == stamp {
		x.lones[id.Boot] = stamp
		return true
	}
	delete(x.lones, id.Boot)
	x.addToBoot(event.ID{Boot: id.Boot, Counter: first.counter}, first.position())
	return false
}
