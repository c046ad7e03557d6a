package clinic

import (
	"slices"

	"lifeboat/internal/event"
)

// A clockCheck finds the entries of one chart whose authors' clocks were plainly wrong. One such dose would keep its
// order from ever falling due, or make the next one due at once. The server's clock could be the wrong one, so it is
// believed only where another phone's write has agreed with it.
type clockCheck struct {
	first, last *event.Entry   // entries whose author and server agreed on the time
	fast        []*event.Entry // dated well after their stamps, in a term whose server is not believed yet
}

// add takes the chart's next entry. It calls wrong for that entry, or for earlier ones, once their clock is shown wrong.
func (c *clockCheck) add(e *event.Entry, wrong func(event.ID)) {
	margin := lateAfter.Milliseconds()
	term := e.Position.Term
	lead := e.Time - e.Stamped*1000
	switch {
	case term == 0:
	case lead < -margin:
		// It may only have waited for a server, unless it is dated before something that its author had seen.
		if datedBefore(e, c.last) || datedBefore(e, c.first) {
			wrong(e.ID)
		}
	case lead > margin && c.last != nil && c.last.Position.Term == term:
		wrong(e.ID)
	case lead > margin:
		c.fast = append(c.fast, e)
	case writtenDuringItsTerm(e):
		for _, fast := range c.fast {
			if fast.Position.Term == term && fast.Time > e.Time+margin {
				wrong(fast.ID)
			}
		}
		c.fast = nil
		c.last = e
		if c.first == nil {
			c.first = e
		}
	}
}

func datedBefore(e, agreed *event.Entry) bool {
	return agreed != nil && e.Time < agreed.Time-lateAfter.Milliseconds() && e.Saw(agreed)
}

// writtenDuringItsTerm is false of a backlog, which can agree with a server whose clock is behind.
func writtenDuringItsTerm(e *event.Entry) bool {
	return slices.ContainsFunc(e.Seen.All, func(held event.Span) bool { return held.Term == e.Position.Term })
}

// checkClocks marks the records whose authors' clocks were wrong.
func (h history) checkClocks() {
	var check clockCheck
	wrong := map[event.ID]bool{}
	for _, r := range h {
		check.add(r.entry, func(id event.ID) { wrong[id] = true })
	}
	for _, r := range h {
		r.wrongClock = wrong[r.ID]
	}
}

// Clocks knows whose clocks were wrong, for a reader of the whole history who cannot fold every chart in full.
type Clocks struct {
	charts map[event.Entity]*clockCheck
	wrong  map[event.ID]bool
}

// NewClocks starts before the first entry.
func NewClocks() *Clocks {
	return &Clocks{charts: map[event.Entity]*clockCheck{}, wrong: map[event.ID]bool{}}
}

// Add takes the history's next entry.
func (c *Clocks) Add(e *event.Entry) {
	// Keeping the entry itself would keep its whole page in memory.
	kept := &event.Entry{Position: e.Position, Stamped: e.Stamped, Essential: e.Essential}
	kept.ID = e.ID
	kept.Time = e.Time
	kept.Seen = e.Seen
	for _, entity := range e.Entities {
		if c.charts[entity] == nil {
			c.charts[entity] = &clockCheck{}
		}
		c.charts[entity].add(kept, func(id event.ID) { c.wrong[id] = true })
	}
}

// Record is NewRecord, with the times that the entry has on its chart. Call it once every entry has been added.
func (c *Clocks) Record(e *event.Entry) *Record {
	r := NewRecord(e)
	r.wrongClock = c.wrong[e.ID]
	return r
}
