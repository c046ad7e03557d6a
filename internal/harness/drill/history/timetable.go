package history

import (
	"cmp"
	"math"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// A real phone syncs every few minutes. A history cannot afford that, but its syncs must be close enough that the
// server never takes a phone on the site for an absent one, and that each shift is seen several times alone.
const (
	// leastSyncs is about how many a history has, at the least, if it has that many pages.
	leastSyncs = 40
	// mostSyncs bounds those of a history of years.
	mostSyncs = 2000
	// usualGapS is the time from a sync after which the end of a page brings the next. With shifts it is shiftGapS.
	usualGapS = 3.5 * 3600
	shiftGapS = 1.75 * 3600
	// copiedAtMost bounds phones × entries, beyond which a site is too large for its phones to see each page go by.
	copiedAtMost = 7e9
	// writesAtMost is how many writes each phone of such a site makes between syncs, which release the copies of them.
	writesAtMost = 8192
)

// A timetable says when all phones sync. It prefers the end of a page: a sync at any other moment has the server
// seal the unfinished page afresh.
type timetable struct {
	page  int     // entries
	every int     // writes between syncs, at the most; a whole number of pages
	gap   float64 // seconds
	last  float64 // the time of the last sync
}

func (p *past) newTimetable() *timetable {
	size := cmp.Or(p.Scenario.Server.PageSize, server.DefaultPageSize)
	page := event.Position{Term: event.Term(0).WithPageSize(size), Seq: 1}.Page().Len()
	t := &timetable{page: page, every: page, gap: usualGapS, last: p.From}
	if len(p.Scenario.Shifts) > 0 {
		t.gap = shiftGapS
	}
	t.gap = max(t.gap, (p.Until-p.From)/mostSyncs)
	if p.syncsSeldom() {
		t.every *= max(1, writesAtMost*p.founders/page)
		t.gap = math.Inf(1)
		p.Say("history: the site is so large that its phones sync only every %d writes, so shifts will not show in custody", t.every)
		return t
	}
	for p.Writes/t.every > leastSyncs {
		t.every *= 2
	}
	return t
}

// syncsSeldom reports whether the site is too large for its phones to see each page go by.
func (p *past) syncsSeldom() bool { return float64(p.Writes)*float64(p.founders) > copiedAtMost }

// dueAfter reports whether a sync follows the write that brings the history to so many, at some time.
func (t *timetable) dueAfter(writes int, now float64) bool {
	return writes%t.every == 0 || writes%t.page == 0 && now-t.last >= t.gap
}

// latest is when the next sync comes, even in the middle of a page.
func (t *timetable) latest() float64 { return t.last + 2*t.gap }
