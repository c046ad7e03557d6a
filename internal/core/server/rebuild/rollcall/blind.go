package rollcall

import (
	"slices"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Writing a phone off is not hearing it. A server that takes over knows how its predecessor's history ended only from the
// phones that report, and any three of the rest may have had every copy of a saved write. This file keeps the roster's
// list of those phones, from which every reader works out whether so many have been given up.

const (
	// A server that is back on its own disk this soon has missed no saved write, and staff have had no time to work without it.
	briefStop = time.Minute
	// Phones are struck off the list in batches.
	strikeOffEvery = time.Minute
)

// blindWatch is what one run of a server knows of that.
type blindWatch struct {
	onDisk    event.Spans                  // the positions that were known at its start
	firstTerm event.Term                   // of this run
	heardIn   map[event.PhoneID]event.Term // the latest term in which each line had handed over all that it had
	struckAt  time.Duration
}

// Earlier is what earlier servers, and earlier runs of this one, have signed of the phones.
type Earlier struct {
	// Contact is when one last heard a line. It is zero if that is not known.
	Contact func(line event.PhoneID) time.Time
	// AbsentAfter is the silence after which a phone is taken to have left the site.
	AbsentAfter time.Duration
}

// NoteHeard must be called about once a second while a term is open, and before BlindChanges.
func (r *RollCall) NoteHeard() {
	w, term := &r.blind, r.terms.Open()
	if w.firstTerm == 0 {
		w.firstTerm, w.heardIn = term, map[event.PhoneID]event.Term{}
	}
	for _, h := range r.clients.All {
		if h.Mirror == nil && h.HandedOver() {
			w.heardIn[h.Member.Line] = term
		}
	}
}

// BlindChanges is the records that bring the roster's lists up to date. Unless they are needed at once, as before a
// phone is given up, it holds back those that can wait.
func (r *RollCall) BlindChanges(earlier Earlier, atOnce bool) (changes []roster.Change) {
	known := r.history.Roster
	for _, spell := range known.Unreported() {
		if len(spell.Unheard) < event.SafeCopies {
			continue
		}
		left := r.unreported(spell.Before, spell.Unheard, earlier)
		heard := slices.DeleteFunc(slices.Clone(spell.Unheard), func(line event.PhoneID) bool { return left[line] })
		due := atOnce || len(left) < event.SafeCopies || r.clock.Now.Mono-r.blind.struckAt >= strikeOffEvery || slices.ContainsFunc(heard, r.givenUp)
		if len(heard) > 0 && due {
			changes = append(changes, roster.Change{Blind: &roster.Blind{Before: spell.Before, Heard: heard}})
		}
	}
	before := r.lastBlindSpell(earlier)
	if before != 0 && !slices.ContainsFunc(known.Unreported(), func(spell roster.Blind) bool { return spell.Before == before }) {
		lines := known.CouldKeep(before)
		left := r.unreported(before, lines, earlier)
		lines = slices.DeleteFunc(lines, func(line event.PhoneID) bool { return !left[line] })
		changes = append(changes, roster.Change{Blind: &roster.Blind{Before: before, Unheard: lines}})
	}
	if len(changes) > 0 {
		r.blind.struckAt = r.clock.Now.Mono
	}
	return changes
}

func (r *RollCall) givenUp(line event.PhoneID) bool {
	m, _ := r.history.Roster.Member(line)
	return m.WrittenOff || m.Revoked
}

// lastBlindSpell is the term that ended the last one, or zero. There is one before this server took over from another.
// There is one before this run too if its disk has turned out to be behind the phones, or it had been stopped for long.
func (r *RollCall) lastBlindSpell(earlier Earlier) event.Term {
	known, w := r.history.Roster, &r.blind
	takeover := known.Takeover(r.terms.Open())
	if takeover >= w.firstTerm {
		return takeover
	}
	behind := slices.ContainsFunc(r.history.Extent.Minus(w.onDisk), func(s event.Span) bool { return s.Term < w.firstTerm })
	// A running server signs for its phones once in each sync period.
	last := lastContact(known.CouldKeep(w.firstTerm), earlier)
	stopped := !last.IsZero() && time.UnixMilli(known.OpenedBy(w.firstTerm)).Sub(last) > r.syncPeriod+briefStop
	if behind || stopped {
		return w.firstTerm
	}
	return takeover
}

func lastContact(lines []event.PhoneID, earlier Earlier) (last time.Time) {
	for _, line := range lines {
		if at := earlier.Contact(line); at.After(last) {
			last = at
		}
	}
	return last
}

// unreported is those of some lines that may still hold something of a spell. It leaves out the ones that have been
// heard since, and those that had left the site before it.
func (r *RollCall) unreported(before event.Term, lines []event.PhoneID, earlier Earlier) map[event.PhoneID]bool {
	known := r.history.Roster
	ended := time.UnixMilli(known.OpenedBy(before))
	var began time.Time // as far as is known, which is never too late
	for _, line := range known.CouldKeep(before) {
		if at := earlier.Contact(line); at.After(began) && !at.After(ended) {
			began = at
		}
	}
	// If this server's own earlier run ended the spell, the later contacts are that run's, and by the same clock.
	endedHere := before < r.blind.firstTerm && before == known.Takeover(r.blind.firstTerm)
	left := map[event.PhoneID]bool{}
	for _, line := range lines {
		at := earlier.Contact(line)
		heard := r.blind.heardIn[line] >= before || endedHere && at.After(ended)
		if hadLeft := !at.IsZero() && began.Sub(at) > earlier.AbsentAfter; !heard && !hadLeft {
			left[line] = true
		}
	}
	return left
}
