package event

// An event that is imported over a lost page of its own site gets a new position, but later events name its old one in
// what they had seen. So its After, which an export does not give, has that old position: formerMark and the top of the
// term for the phone, the rest of the term for the boot, and the sequence number for the counter.
const formerMark = 0xffff

// FormerlyAt is the After of such an event.
func FormerlyAt(at Position) ID {
	return ID{Phone: formerMark<<16 | PhoneID(at.Term>>BootBits), Boot: uint64(at.Term) & (1<<BootBits - 1), Counter: at.Seq}
}

// NamesFormer reports whether an event's After is one that FormerlyAt made.
func NamesFormer(id, after ID) bool { return after.Phone>>16 == formerMark && after.Phone != id.Phone }

// Former is the position that the entry had before its page was lost, if it has been imported since.
func (e *Entry) Former() (at Position, had bool) {
	if !NamesFormer(e.ID, e.After) {
		return at, false
	}
	at = Position{Term: Term(e.After.Phone)<<BootBits | Term(e.After.Boot), Seq: e.After.Counter}
	return at, at.Before(e.Position)
}

// FirstPlace is the position by which a chart orders the entry: its former one, if it had any.
func (e *Entry) FirstPlace() Position {
	if former, had := e.Former(); had {
		return former
	}
	return e.Position
}

// LostLink reports whether an import has given an event its After, in place of the one that it was written with.
func LostLink(id, after ID) bool { return after == Unlinked || NamesFormer(id, after) }

// LessReturned leaves out of some lost positions each page's stretch whose entries have all been imported since.
// Part of one is not worth the spans that it would take.
func (a Spans) LessReturned(returned Spans) (left Spans) {
	if len(returned) == 0 {
		return a
	}
	for piece := range a.ByPage() {
		if !returned.Covers(piece) {
			left = left.Extend(piece)
		}
	}
	return left
}
