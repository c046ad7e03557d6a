package acts

import (
	"maps"
	"math"
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Nobody waits for a phone that is written off, so its next dose could be given twice. A write-off therefore ends once
// staff open a chart on the phone, or record something new on it. One that only hands in its old writes stays written off, on any server.

// newWriteWithin is how old a write may be, and still show that its phone is at work.
const newWriteWithin = time.Hour

// NoteWrite takes a write that a line has handed in. One that it sent unasked is new, whatever its clock says.
func (d *Desk) NoteWrite(m *roster.Member, e *event.Event, unasked bool) {
	switch {
	case !mayGoBackToWork(m):
	case unasked:
		d.newestWrite[m.Line] = math.MaxInt64
	case e.Time > d.clock.Believed()-newWriteWithin.Milliseconds():
		d.newestWrite[m.Line] = max(d.newestWrite[m.Line], e.Time)
	}
}

// NoteUse takes a line on which staff have a chart open. Their first write may be made out of reach.
func (d *Desk) NoteUse(m *roster.Member) {
	if mayGoBackToWork(m) {
		d.newestWrite[m.Line] = math.MaxInt64
	}
}

func mayGoBackToWork(m *roster.Member) bool {
	return m.WrittenOff && !m.Superseded && !m.Revoked && !m.Retiring && m.Role.Writes()
}

// NoteWriteOff has no earlier write count against a write-off that this server has just recorded.
func (d *Desk) NoteWriteOff(line event.PhoneID) {
	d.recordedAt[d.history.Roster.WriteOffOf(line).Record] = d.clock.Believed()
	delete(d.newestWrite, line)
}

// TakeBackAtWork undoes the write-offs of the lines that have written anew. During a rebuild, a write that cannot yet be
// put before or after its write-off is kept for a later call. After that it counts as new, since to wait for a phone
// in vain is safer than to miss its doses.
func (d *Desk) TakeBackAtWork(rebuilding func() bool) (changes []roster.Change) {
	for _, line := range slices.Sorted(maps.Keys(d.newestWrite)) {
		if m, _ := d.history.Roster.Member(line); mayGoBackToWork(&m) {
			written, off := d.newestWrite[line], d.dateOf(d.history.Roster.WriteOffOf(line))
			if written > off.earliest && written <= off.latest && !off.final && rebuilding() {
				continue
			}
			if written > off.earliest {
				changes = append(changes, roster.Change{WriteOff: &roster.WriteOff{Line: line, Undo: true}})
			}
		}
		delete(d.newestWrite, line)
	}
	return changes
}
