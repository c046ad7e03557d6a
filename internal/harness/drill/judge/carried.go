package judge

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A carrier is the first phone that was found holding a write for its author as a server was about to start.
type carrier struct {
	Since       Mark // zero if there has been none
	Phone, Life int32
}

// Carried records what a phone holds for others just before a server starts. That server, and any later one, may not
// say whole without those writes.
func (r *Record) Carried(phone int, carried stretch.Ranges) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Moments++
	for id := range carried.All() {
		if n := r.find(id); n != 0 && r.Writes[n].Carrier.Since == 0 {
			r.Writes[n].Carrier = carrier{Since: r.Moments, Phone: int32(phone), Life: r.Phones[phone].Life}
		}
	}
}

// carriedAt reports whether a phone that a full roll call must hear held the write for its author at that moment.
func (t *trial) carriedAt(w *write, mark Mark) bool {
	c := w.Carrier
	return c.Since != 0 && c.Since <= mark && c.Life == t.Phones[c.Phone].Life && !slices.Contains(t.WrittenOff, int(c.Phone))
}

// countCopied works out how many enrolments have each write outside the history, in an outbox or as a carried copy.
// Clones count once. A phone that also has the write at its position is counted with the history, and not here.
func (t *trial) countCopied(held []holding) {
	byEnrolment := map[event.PhoneID][]Disk{}
	for _, d := range t.Disks {
		byEnrolment[d.Enrolment] = append(byEnrolment[d.Enrolment], d)
	}
	lastCounted := make([]int32, len(held))
	enrolment := int32(0)
	for _, disks := range byEnrolment {
		enrolment++
		for _, d := range disks {
			for _, id := range slices.AppendSeq(slices.Clone(d.Outbox), d.Carried.All()) {
				n := t.find(id)
				held[n].reachable = held[n].reachable || d.Reachable
				if lastCounted[n] != enrolment && !d.Bodies.Has(t.Writes[n].Position) {
					held[n].waiting++
				}
				lastCounted[n] = enrolment
			}
		}
	}
}
