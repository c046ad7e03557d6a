package order

import "lifeboat/internal/model/event"

// NoteResent gives the outside writes among some entries what the servers of their second stamps had known, as far as
// those stamps are among some others.
func (o *Order) NoteResent(entries, others []event.Entry) {
	if len(o.Seconds) == 0 {
		return
	}
	known := map[event.ID][]event.Seen{}
	for i := range others {
		if e := &others[i]; e.ID.Phone == 0 && len(e.Seen.Essential) > 0 && o.Seconds[e.Position] {
			known[e.ID] = append(known[e.ID], e.Seen)
		}
	}
	for i := 0; i < len(entries) && len(known) > 0; i++ {
		entries[i].SeenAgain = append(entries[i].SeenAgain, known[entries[i].ID]...)
	}
}
