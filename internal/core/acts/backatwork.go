package acts

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Nobody waits for a phone that is written off, so its next dose could be given twice. A write-off therefore ends once
// staff record something new on the phone. One that only hands in its old writes stays written off.

// newWriteWithin is how old a write may be, and still show that its phone is at work.
const newWriteWithin = time.Hour

// NoteWrite takes a write that a line has handed in. One that it sent unasked is new, whatever its clock says.
func (d *Desk) NoteWrite(m *roster.Member, e *event.Event, unasked bool) {
	if !mayGoBackToWork(m) || slices.Contains(d.atWork, m.Line) {
		return
	}
	if unasked || e.Time > max(d.writtenOffAt[m.Line], d.clock.Believed()-newWriteWithin.Milliseconds()) {
		d.atWork = append(d.atWork, m.Line)
	}
}

func mayGoBackToWork(m *roster.Member) bool {
	return m.WrittenOff && !m.Superseded && !m.Revoked && !m.Retiring && m.Role.Writes()
}

// NoteWriteOff has no earlier write count against a write-off that this server has just recorded.
func (d *Desk) NoteWriteOff(line event.PhoneID) {
	d.writtenOffAt[line] = d.clock.Believed()
	d.atWork = slices.DeleteFunc(d.atWork, func(other event.PhoneID) bool { return other == line })
}

// TakeBackAtWork undoes the write-offs of the lines that have written anew since the last call.
func (d *Desk) TakeBackAtWork() (changes []roster.Change) {
	for _, line := range d.atWork {
		if m, _ := d.history.Roster.Member(line); mayGoBackToWork(&m) {
			changes = append(changes, roster.Change{WriteOff: &roster.WriteOff{Line: line, Undo: true}})
		}
	}
	d.atWork = nil
	return changes
}
