package event

// NoteVoidStamp has an event carry a void position of its own, while it is wrapped.
func (e *Event) NoteVoidStamp(at Position) { e.note(TagVoidStamp, appendPosition(nil, at)) }

// CutVoidStamp takes that note off again.
func (e *Event) CutVoidStamp() (at Position, had bool) {
	at, _, had = cutPosition(e.Fields.Get(TagVoidStamp))
	e.note(TagVoidStamp, nil)
	return at, had
}
