package event

// Release 0.6.0 had no notes, so its imports overwrote an event's After with one of two marks. This file reads those.

// Unlinked is the mark on a boot's first event that was imported without its link.
var Unlinked = ID{Counter: 1}

// The other mark is on an event that was imported over a lost page. It has formerMark and the top of the old term for the
// phone, the rest of the term for the boot, and the sequence number for the counter.
const formerMark = 0xffff

// FormerlyAt is the mark on an event that had some position.
func FormerlyAt(at Position) ID {
	return ID{Phone: formerMark<<16 | PhoneID(at.Term>>BootBits), Boot: uint64(at.Term) & (1<<BootBits - 1), Counter: at.Seq}
}

// NamesFormer reports whether an event's After is one that FormerlyAt made.
func NamesFormer(id, after ID) bool { return after.Phone>>16 == formerMark && after.Phone != id.Phone }

// LostLink reports whether an event's After is either mark.
func LostLink(id, after ID) bool { return after == Unlinked || NamesFormer(id, after) }

func (e *Event) formerInAfter() (at Position, had bool) {
	if !NamesFormer(e.ID, e.After) {
		return at, false
	}
	at = Position{Term: Term(e.After.Phone)<<BootBits | Term(e.After.Boot), Seq: e.After.Counter}
	return at, at.Span().Valid()
}
