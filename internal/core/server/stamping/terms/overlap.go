package terms

import (
	"errors"
	"time"

	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// History is in the order of terms, so a write that is stamped in a lower term than one already used lands in the past.
// This file keeps a server from doing that when another server overlaps with it.

const (
	// A mere word of a term is believed if it is at most this many above the roster's highest,
	maxRumour = 64
	// or if a clock that is at most this far ahead of this server's could have numbered it.
	maxClockLead = uint32(2 * 365 * 24 * time.Hour / termEvery)
	// A caller whose position is at most this far ahead may have it from a server whose clock agrees with this one's.
	maxCallerLead = uint32(sitetime.ClocksAgree / termEvery)

	// A spare that hears nothing from its leader opens a term of its own between these times afterwards. A far one waits
	// for several round trips.
	takeoverEarliest = 3 * time.Second
	takeoverLatest   = 35 * time.Second
)

// Why a caller's write cannot be placed after the position that it names.
var (
	ErrPositionAhead   = errors.New("the position is a little ahead of this server's clock; send the write again shortly")
	ErrForeignPosition = errors.New("it is further on than this site has come, so it is another site's, or a server's clock is wrong")
)

// clockNumber is above the number of any term that a server with a sound clock opened earlier, heard of or not.
func (t *Terms) clockNumber() uint32 { return t.termClock().number() }

func (t *Terms) termClock() termClock {
	founded := dateOf(t.clock.Founded())
	return termClock{
		founded: founded,
		epoch:   epochOf(founded),
		own:     t.clock.Own(),
		voted:   t.clock.Now.Wall,
		phones:  t.clock.Poll.Phones(t.now()),
		reached: t.clock.Earliest(),
		highest: t.roster.Highest().Number(),
	}
}

// nextNumber is the number of a term that is opened now.
func (t *Terms) nextNumber() uint32 {
	highest := max(t.roster.Highest(), t.rumoured).Number()
	if highest == 0 {
		return t.termClock().first()
	}
	return max(highest+1, t.clockNumber())
}

// credible reports whether some server could have opened a term that no roster has. Nothing proves such a term, and
// one that is far ahead would use up the numbers.
func (t *Terms) credible(term event.Term) bool {
	return term.Number() <= max(t.roster.Highest().Number()+maxRumour, t.clockNumber()+maxClockLead)
}

// Merged is called when another copy of the roster has been taken in, with the roster's vector from before that.
// It reports whether the open term must be closed.
func (t *Terms) Merged(before roster.Vector) (mustClose bool) {
	mustClose = t.first != 0 && (t.overtaken(before) || t.Revoked())
	if mustClose {
		t.backOff()
	}
	return mustClose
}

// overtaken reports whether any term that was not in an earlier vector of the roster is above the one in which the
// roll call began.
func (t *Terms) overtaken(before roster.Vector) bool {
	for _, log := range t.roster.Vector() {
		if log.Term > t.first && len(before.OfTerm(log.Term)) == 0 {
			return true
		}
	}
	return false
}

// HearOf takes the positions that a phone holds, and reports whether the open term must be closed. A phone that has
// lost its roster to damage cannot show a higher term's opening, but may still hold its entries.
func (t *Terms) HearOf(held event.Spans) (mustClose bool) {
	if len(held) == 0 {
		return false
	}
	term := held[len(held)-1].Term
	if term <= max(t.roster.Highest(), t.rumoured) || !t.credible(term) {
		return false
	}
	t.rumoured = term
	if t.first == 0 {
		return false
	}
	t.backOff()
	return true
}

func (t *Terms) backOff() {
	t.backoff = min(max(2*t.backoff, minBackoff), maxBackoff)
	if t.Age() > 2*maxBackoff {
		t.backoff = 0
	}
	t.reopenAt = t.now() + t.backoff
}

// Interrupt closes the open term after a freeze, and puts off the next. The roll call carries on. It reports whether a
// term was open.
func (t *Terms) Interrupt(wait time.Duration) (closed bool) {
	if t.last == 0 {
		return false
	}
	t.reopenAt = max(t.reopenAt, t.now()+wait)
	closed = t.open != 0
	t.open = 0
	t.Durable = false
	return closed
}

// Resuming reports whether no term is open only because of an interruption.
func (t *Terms) Resuming() bool { return t.open == 0 && t.first != 0 }

// Outrank has later writes stamped in no lower a term than one that a caller has seen, and reports whether that is
// above those of the present roll call.
//
// A caller's word is far weaker than a phone's: its position may be another site's. A term that is opened ahead of the
// clock leaves later servers to guess until their clocks reach it, so the caller waits for the clock, or is refused.
func (t *Terms) Outrank(seen event.Term) (outranked bool, _ error) {
	if seen <= max(t.last, t.rumoured) {
		return false, nil
	}
	byClock := t.clockNumber()
	reached := max(byClock, t.roster.Highest().Number())
	if reached > byClock {
		reached += maxRumour // terms no longer follow the clock, so another server may have counted on from the highest
	}
	switch {
	case seen.Number() > reached+maxCallerLead:
		return false, ErrForeignPosition
	case seen.Number() > reached:
		return false, ErrPositionAhead
	}
	t.rumoured = seen
	return t.first != 0, nil
}

// MayBeReplaced reports whether the server has lost its spare and its phones, and its term may be older than the
// spare's. Phones carry news of terms, so only a write from outside can reach a server in that state.
func (t *Terms) MayBeReplaced() bool {
	var spareHeard, phoneHeard int64
	for _, h := range t.clients.All {
		if h.Mirror == nil {
			phoneHeard = max(phoneHeard, h.Contact)
		} else if *h.Mirror != t.cfg.Identity.Cert.Key {
			spareHeard = max(spareHeard, h.Contact)
		}
	}
	silence := func(heard int64) time.Duration { return time.Duration(t.clock.Present()-heard) * time.Millisecond }
	if spareHeard == 0 || silence(max(spareHeard, phoneHeard)) < takeoverEarliest {
		return false
	}
	// A term that was opened after the spare's must have been is numbered above it by the clock.
	openedAfterSilence := silence(spareHeard) - t.Age()
	return t.Age() >= termEvery && openedAfterSilence < takeoverLatest
}
