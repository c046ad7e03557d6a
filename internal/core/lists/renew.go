package lists

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/charts"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// Up to this many new entries, two pages of the usual size, are added to the last list. After more, the charts that
// changed are read again.
const maxAppended = 1 << 15

// A Basis is the history as a list finds it.
type Basis struct {
	// Silences and Unsent are set by the caller, and sent with the list as wire.List describes.
	Silences []silence.Silence
	Unsent   uint64

	asOf        int64  // Unix milliseconds
	standing    string // the site's, at that time
	known, held event.Spans
	version     uint64
	shared      charts.SharedVersion
	authors     int // how much is known of them, since a patient whose records name no ward is in their author's
	// facts is all else that any chart's use can depend on: the release, the wards that have phones, the copied phones,
	// the terms that only clocks put in order, and the time zone.
	facts string
}

// Basis is the history as it is now. The caller passes it to Confirm and, if that fails, to Renew.
func (l *Lister) Basis(asOf int64, standing string, shared charts.SharedVersion) Basis {
	known := l.history.Ledger.Known()
	b := Basis{asOf: asOf, standing: standing, known: known, held: l.history.Ledger.Held(known), version: l.version(), shared: shared}
	r := l.history.Roster
	members := r.Members()
	copied := slices.Clone(r.FormerCopied())
	for _, m := range members {
		if m.Copied {
			copied = append(copied, m.Line)
		}
	}
	b.authors = r.AuthorFacts()
	b.facts = fmt.Sprintf("%q %q %v %v %q", l.release, roster.Wards(slices.Values(members)), copied, r.Unheard(), r.Setting(roster.SettingZone))
	return b
}

// Confirm reports whether the newest list is still right. If it is, it counts as recent again.
func (l *Lister) Confirm(now time.Duration, b Basis) bool {
	if !l.hasList() || !b.same(l.basis) {
		return false
	}
	l.wanted = false
	l.basis = b
	l.checkedAt = now
	return true
}

// Taken is a new list, or why there is none.
type Taken struct {
	list  *census.List
	basis Basis
	err   error
}

// Renew returns a job that makes a new list from some charts, which must be as the basis found them. The caller passes
// its result to Finish.
func (l *Lister) Renew(b Basis, from census.History) func() Taken {
	if l.taker == nil {
		l.taker = &storedTaker{care: l.care, files: l.files}
	}
	l.number++
	l.taking = true
	round := census.Round{History: from, Edition: census.Edition{Term: l.history.Term(), Number: l.number}, Held: b.held}
	appended := b.appendedTo(l.basis)
	var readers []func() ([]event.Entry, error)
	for piece := range appended.ByPage() {
		read, _ := l.history.Ledger.Reader(piece)
		readers = append(readers, read)
	}
	view := l.history.Ledger.View()
	taker := l.taker
	secret := l.secret
	return func() Taken {
		for _, read := range readers {
			entries, err := read()
			if err != nil {
				return Taken{err: err}
			}
			round.Appended = append(round.Appended, entries...)
		}
		list, err := taker.take(round, view, b, secret)
		return Taken{list: list, basis: b, err: err}
	}
}

// Finish makes a new list the newest. After a failure it forgets every list, and rests before it starts again.
func (l *Lister) Finish(now time.Duration, t Taken) {
	l.taking, l.wanted = false, false
	if t.err != nil {
		l.lists = nil
		l.basis = Basis{}
		l.taker = nil
		l.restUntil = now + listLasts
		return
	}
	l.basis = t.basis
	l.checkedAt = now
	l.keep(t.list)
}

func (b Basis) same(other Basis) bool {
	return b.shared == other.shared && b.authors == other.authors && b.facts == other.facts &&
		slices.Equal(b.known, other.known) && slices.Equal(b.held, other.held)
}

// appendedTo gives the new positions, if all that has happened is that a few whole entries were added at the end.
func (b Basis) appendedTo(was Basis) event.Spans {
	appended := b.known.Minus(was.known)
	atEnd := len(appended) == 0 || len(was.known) == 0 || was.known[len(was.known)-1].Last().Before(appended[0].First())
	was.known, was.held = was.known.Union(appended), was.held.Union(appended)
	if !atEnd || appended.Len() > maxAppended || !b.same(was) {
		return nil
	}
	return appended
}
