package rollcall

import (
	"fmt"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

const (
	// A phone in reach is heard every few seconds. One that has been silent this long may be with another server.
	silentAfter = 10 * time.Second
	// A server that no phone has spoken to for this long is cut off, and no longer says whole at all.
	lapseAfter = time.Minute
)

// A Result is the evidence for "whole".
type Result struct {
	Unheard []string // the phones that have yet to be heard, by name
	Except  []string // all else that is not vouched for, in words
	Doubted bool     // the roster may lack phones, or every phone has gone silent
	AsOf    int64    // by when every heard phone had handed over all that it had written, in Unix milliseconds
	Stale   bool     // so many have been silent since that a later write could be safe on another server
}

// Whole reports whether a site that lacks no known entry may be called whole.
func (r *Result) Whole() bool { return !r.Doubted && len(r.Unheard) == 0 }

// Call weighs every line of the roster, and the roster itself. A founder is the disk that enrolled the site's first
// phones, and knows that it has them all. A revenant is a retired phone of which a copy has turned up.
func (r *RollCall) Call(founder bool, revenant func(roster.Member) bool) Result {
	roll := Result{Unheard: []string{}, AsOf: r.clock.Present()}
	r.callLines(&roll, revenant)
	r.weighRoster(&roll, founder)
	return roll
}

// RosterProven reports whether the roster is known to have every phone, or an operator has excused what it lacks.
func (r *RollCall) RosterProven(founder bool) bool {
	var roll Result
	r.weighRoster(&roll, founder)
	return !roll.Doubted
}

func (r *Result) excuse(format string, args ...any) {
	r.Except = append(r.Except, fmt.Sprintf(format, args...))
}

func (r *Result) doubt(format string, args ...any) {
	r.Doubted = true
	r.excuse(format, args...)
}

// callLines puts every line in exactly one place: under AsOf, among the unheard, or among the exceptions.
func (r *RollCall) callLines(roll *Result, revenant func(roster.Member) bool) {
	heard := 0
	silent := 0
	lapsed := 0
	for _, m := range r.history.Roster.Members() {
		h := r.clients.Line(m.Line)
		reported := h != nil && h.HandedOver()
		if reported && h.Unreadable > 0 {
			roll.excuse("any writes that phone %s cannot read from its disk; restart it, and see its log", m.Label)
		}
		switch {
		case m.Retired && !revenant(m): // it left with nothing that others lack
		case m.Revoked:
			roll.excuse("phone %s, revoked", m.Label)
		case m.WrittenOff && reported && h.Ready && r.age(h) < silentAfter:
			roll.AsOf = min(roll.AsOf, r.vouchedAt(h))
		case m.Superseded:
			roll.excuse("phone %s, whose place a copy or a backup of it has taken", m.Label)
		case m.WrittenOff:
			roll.excuse("phone %s, written off", m.Label)
		case !reported:
			roll.Unheard = append(roll.Unheard, m.Label)
		default:
			roll.AsOf = min(roll.AsOf, r.vouchedAt(h))
			heard++
			if r.age(h) > silentAfter {
				silent++
			}
			if r.age(h) > lapseAfter && !h.Ready {
				lapsed++
			}
		}
	}
	roll.Stale = silent > 0 && silent >= min(event.SafeCopies, heard)
	if lapsed > 0 && lapsed == heard {
		roll.doubt("what has been written since this server last heard from any phone")
	}
}

// age is how long ago a phone last had nothing to hand over.
func (r *RollCall) age(h *clients.Client) time.Duration {
	return time.Duration(r.clock.Present()-r.currentAt(h)) * time.Millisecond
}

// weighRoster says why the roster may not have every phone.
func (r *RollCall) weighRoster(roll *Result, founder bool) {
	const remedy = "if `lifeboat status` lists every phone, say so with `lifeboat confirm-roster`"
	awaited, excused := r.history.Roster.Lacking()
	if len(awaited) > 0 {
		roll.doubt("any phone in %d lost records of the roster; %s", awaited.Len(), remedy)
	}
	if len(excused) > 0 {
		roll.excuse("%d lost records of the roster, written off", excused.Len())
	}
	switch {
	case founder || r.history.Roster.Founded(r.history.Extent):
	case r.history.Roster.Small(r.history.Extent):
		roll.excuse("any phone that joined later, while the site had fewer than three; %s", remedy)
	default:
		roll.doubt("any phone that joined before the site's first record, of which the phones heard so far know nothing; %s", remedy)
	}
}
