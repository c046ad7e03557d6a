package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A clockCheck finds the entries of one chart whose authors' clocks were plainly wrong. One such dose would keep its
// order from ever falling due, or make the next one due at once. The server's clock could be the wrong one, so it is
// believed only where another phone's write has agreed with it.
type clockCheck struct {
	first, last *event.Entry // entries whose author and server agreed on the time
	fast        []fastEntry
}

// A fastEntry is dated well after its stamp, in a term whose server is not believed yet.
type fastEntry struct {
	id   event.ID
	term event.Term
	time int64
}

// detach lets the caller reuse the memory of the entries that it has added.
func (c *clockCheck) detach() {
	if c.first != nil {
		c.first = new(*c.first)
		c.last = new(*c.last)
	}
}

// add takes the chart's next entry. It calls wrong for that entry, or for earlier ones, once their clock is shown wrong.
func (c *clockCheck) add(e *event.Entry, wrong func(event.ID)) {
	margin := lateAfter.Milliseconds()
	term := e.FirstPlace().Term
	lead := e.Time - e.Stamped*1000
	switch {
	case term == 0:
	case lead < -margin:
		// It may only have waited for a server, unless it is dated before something that its author had seen.
		if datedBefore(e, c.last) || datedBefore(e, c.first) {
			wrong(e.ID)
		}
	case lead > margin && c.last != nil && c.last.FirstPlace().Term == term:
		wrong(e.ID)
	case lead > margin:
		c.fast = append(c.fast, fastEntry{e.ID, term, e.Time})
	case writtenDuringItsTerm(e):
		for _, fast := range c.fast {
			if fast.term == term && fast.time > e.Time+margin {
				wrong(fast.id)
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
	return slices.ContainsFunc(e.Seen.All, func(held event.Span) bool { return held.Term == e.FirstPlace().Term })
}

// wrongClocks gives the records of a chain whose authors' clocks were wrong, even those that were left out of it.
func (s Site) wrongClocks(entity event.Entity, h history) (wrong map[event.ID]bool) {
	if abridged := s.allowance.chain(entity); abridged != nil {
		return abridged.wrong
	}
	var check clockCheck
	wrong = map[event.ID]bool{}
	for _, r := range h {
		check.add(r.entry, func(id event.ID) { wrong[id] = true })
	}
	return wrong
}
