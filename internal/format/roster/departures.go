package roster

import "lifeboat/internal/model/event"

// LastDeparture is how far the history had got when a carer's phone last stopped serving a ward: it was revoked, retired,
// written off, or given another ward or role. With no server, nobody asks that phone what it had saved by then.
func (r *Roster) LastDeparture() (last event.Position) {
	for i := range r.members {
		m := &r.members[i]
		ends := []event.Spans{m.StampedAsCarer, m.StampedInWard}
		if m.Role.Writes() {
			ends = append(ends, m.Trusted)
		}
		for _, stamped := range ends {
			if n := len(stamped); n > 0 && last.Before(stamped[n-1].Last()) {
				last = stamped[n-1].Last()
			}
		}
	}
	return last
}

func (r *Roster) noteDeparture(line event.PhoneID, stamped event.Spans) {
	if i, ok := r.byLine[line]; ok && len(stamped) > 0 && r.members[i].Role.Writes() {
		r.members[i].StampedInWard = stamped
	}
}
