package event

import (
	"math"
	"slices"
)

// An import or a review stamps an event that has been stamped before. Other events name its old position in what they had
// seen, and it has a place in history that its new position does not show. The server keeps both in notes on the event, so
// nothing has to be rewritten in any other event. The notes are sealed and copied with it, and reach every app.

// maxFormerPositions bounds a note. Forgetting a position can only raise a needless conflict.
const maxFormerPositions = 16

// FormerPositions returns the positions that the event had before this stamp, the oldest first. They may be another site's,
// a revoked server's, or in a page that was lost.
func (e *Event) FormerPositions() (positions []Position) {
	if at, had := e.formerInAfter(); had {
		positions = append(positions, at)
	}
	if e.Fields == "" {
		return positions
	}
	at, rest, ok := cutPosition(e.Fields.Get(TagFormerPositions))
	for ; ok; at, rest, ok = cutPosition(rest) {
		positions = append(positions, at)
	}
	return positions
}

// NoteFormerPositions adds to the positions that the event has had.
func (e *Event) NoteFormerPositions(positions ...Position) {
	known := e.FormerPositions()
	value := []byte(e.Fields.Get(TagFormerPositions))
	for _, at := range positions {
		if len(known) < maxFormerPositions && at.Span().Valid() && !slices.Contains(known, at) {
			known = append(known, at)
			value = appendPosition(value, at)
		}
	}
	e.note(TagFormerPositions, value)
}

// FirstStamp is the position that the event had where it was written. Its Seen is in that site's positions, so this is the
// one to compare with that. It says nothing of the order of this site's history.
func (e *Entry) FirstStamp() Position {
	if former := e.FormerPositions(); len(former) > 0 {
		return former[0]
	}
	return e.Position
}

// NotePlace has the event listed at an earlier place than its next stamp would give it.
func (e *Event) NotePlace(place Place) { e.note(TagPlace, appendPlace(nil, place)) }

// ImportedPlace returns the place that an import gave the entry, if that is not its position.
func (e *Entry) ImportedPlace() (_ Place, has bool) {
	if place, has := e.notedPlace(TagPlace); has {
		return place, true
	}
	at, had := e.formerInAfter()
	return PlaceAt(at), had && at.Before(e.Position)
}

// NoteOvertaken records that a later event of the same phone is already listed at a place. A server works that out from
// the whole history. The note is for an app, which has only some charts.
func (e *Event) NoteOvertaken(by Place) { e.note(TagOvertaken, appendPlace(nil, by)) }

// Overtaken returns what NoteOvertaken recorded.
func (e *Entry) Overtaken() (by Place, overtaken bool) { return e.notedPlace(TagOvertaken) }

// Lost places an event that its phone had lost by the time that it wrote a later one. No link shows that.
type Lost struct {
	Before  ID       // the phone's next write that was made without it
	At      Position // the earliest stamp of any such write
	After   ID       // if set, a write that the phone had lost earlier still
	Through ID       // if set, a later write that was lost with it, and has been stamped already
}

// Lost returns what release 0.8.0 noted, or zero. Servers now work that order out from the entries.
func (e *Event) Lost() (lost Lost) {
	at, rest, _ := cutPosition(e.Fields.Get(TagOvertaken))
	_, rest, _ = cutNumber(rest)
	if before, _, noted := cutID(rest); noted {
		lost = Lost{Before: before, At: at}
		lost.After, _, _ = cutID(e.Fields.Get(TagLostAfter))
		lost.Through, _, _ = cutID(e.Fields.Get(TagLostThrough))
	}
	return lost
}

// NoteWrittenAfter records that the entries up to a position cannot have known of the event.
func (e *Event) NoteWrittenAfter(at Position) { e.note(TagWrittenAfter, appendPosition(nil, at)) }

// WrittenAfter returns what NoteWrittenAfter recorded.
func (e *Event) WrittenAfter() (at Position, noted bool) {
	at, _, noted = cutPosition(e.Fields.Get(TagWrittenAfter))
	return at, noted
}

// NoteFollows has some events listed before this one, in order. It reports whether there was room.
func (e *Event) NoteFollows(ids []ID) bool {
	var value []byte
	for _, id := range ids {
		value = AppendEdge(value, id)
	}
	const otherNotes = 128 // its place, and what a stamp adds
	return len(e.Fields)+len(value) <= MaxFields-otherNotes && e.note(TagFollows, value)
}

// MaxFollows is how many ids are sure to fit beside an event's edges. About twice as many fit where it has few.
const MaxFollows = 64

// Follows returns what NoteFollows recorded.
func (e *Event) Follows() []ID { return slices.Collect(idsIn(e.Fields.Get(TagFollows))) }

// Listed returns where the entry goes in history. A fold orders stamped entries by this, and by position where it is equal.
func (e *Entry) Listed() Place {
	if e.Moved != nil {
		return *e.Moved
	}
	if place, has := e.ImportedPlace(); has {
		return place
	}
	return PlaceAt(e.Position)
}

// FirstPlace is the position in this site at or before which an import listed the entry, or else its own.
func (e *Entry) FirstPlace() Position {
	if place, has := e.ImportedPlace(); has {
		return place.Position
	}
	return e.Position
}

// Former is the position that the entry had in this site, if it was imported again after its page was lost.
func (e *Entry) Former() (at Position, had bool) {
	place, has := e.ImportedPlace()
	return place.Position, has && place.Ahead == 0
}

// notedPlace ignores a note that would not move the entry earlier.
func (e *Entry) notedPlace(tag Tag) (place Place, has bool) {
	if e.Fields == "" {
		return place, false
	}
	at, rest, ok := cutPosition(e.Fields.Get(tag))
	place = PlaceAt(at)
	place.Ahead, _, _ = cutNumber(rest)
	return place, ok && place.Compare(PlaceAt(e.Position)) < 0
}

// NoteLinkUnknown is for an event whose export does not say what its boot followed. With no After, a boot's
// first event would pass for the first write on a disk, and two of those show that a phone has been copied.
func (e *Event) NoteLinkUnknown() { e.note(TagLinkUnknown, []byte{1}) }

// LinkUnknown reports whether an import could not give the event the After that it was written with.
func (e *Event) LinkUnknown() bool {
	return LostLink(e.ID, e.After) || e.Fields != "" && e.Fields.Get(TagLinkUnknown) != ""
}

// NoteNothingLacked is for an outside system's write. It says that the server held every record that it knew of, and so all that
// the write's Seen names. It is left out where the term's opening says as much.
func (e *Event) NoteNothingLacked() { e.note(TagNothingLacked, []byte{1}) }

// NothingLacked reports what NoteNothingLacked recorded.
func (e *Event) NothingLacked() bool { return e.Fields != "" && e.Fields.Get(TagNothingLacked) != "" }

// RestateSeen changes the event's Seen, and keeps its author's in a note. That is needed only where the records that it
// names cannot be given notes of their own, because they are sealed already.
func (e *Event) RestateSeen(seen Seen) {
	if slices.Equal(seen.All, e.Seen.All) && slices.Equal(seen.Essential, e.Seen.Essential) {
		return
	}
	written := e.AsWritten().Seen
	if e.note(TagSeenAsWritten, written.Essential.Append(written.All.Append(nil))) {
		e.Seen = seen
	}
}

// AsWritten returns the event without any server's notes. Its canonical bytes are then exactly those that its author made.
func (e *Event) AsWritten() *Event {
	written := *e
	written.Fields, _ = e.Fields.splitAt(FirstServerTag)
	if value := e.Fields.Get(TagSeenAsWritten); value != "" {
		r := NewReader([]byte(value))
		written.Seen = Seen{All: r.Spans(), Essential: r.Spans()}
	}
	return &written
}

// note sets a field, and reports whether there was room. There always is, unless a damaged file has supplied other notes.
func (e *Event) note(tag Tag, value []byte) bool {
	noted := e.Fields.With(tag, string(value))
	if len(noted) > MaxFields {
		return false
	}
	e.Fields = noted
	return true
}

func appendPosition(value []byte, at Position) []byte {
	return AppendNumbers(value, uint64(at.Term), uint64(at.Seq))
}

func appendPlace(value []byte, place Place) []byte {
	return AppendNumbers(appendPosition(value, place.Position), place.Ahead)
}

func cutPosition(value string) (at Position, rest string, ok bool) {
	term, rest, _ := cutNumber(value)
	seq, rest, ok := cutNumber(rest)
	at = Position{Term: Term(term), Seq: uint32(seq)}
	return at, rest, ok && term != 0 && seq <= math.MaxUint32 && at.Span().Valid()
}
