package lists

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/charts"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Up to this many new entries, two pages of the usual size, are added to the last list. After more, the charts that
// changed are read again.
const maxAppended = 1 << 15

// A Basis is the history as a list finds it.
type Basis struct {
	asOf        int64  // Unix milliseconds
	standing    string // the site's, at that time
	known, held event.Spans
	version     uint64
	shared      charts.SharedVersion
	wards       []string // that have phones; a patient who is moved to any other stays on the last one's board
	authors     int      // how much is known of them, since a patient whose records name no ward is in their author's
	unheard     string   // the terms that only clocks put in order
	zone        string
	versions    *charts.Versions // from the last time that they were compared; nil if every chart must be read again
}

// Basis is the history as it is now. The caller passes it to Confirm and, if that fails, to Renew.
func (l *Lister) Basis(asOf int64, standing string, shared charts.SharedVersion) Basis {
	known := l.history.Ledger.Known()
	b := Basis{asOf: asOf, standing: standing, known: known, held: l.history.Ledger.Held(known), version: l.version(), shared: shared}
	b.wards = roster.Wards(slices.Values(l.history.Roster.Members()))
	b.authors = l.history.Roster.AuthorFacts()
	b.unheard = fmt.Sprint(l.history.Roster.Unheard())
	b.zone = l.history.Roster.Setting(roster.SettingZone)
	if slices.Equal(b.wards, l.basis.wards) && b.authors == l.basis.authors && b.unheard == l.basis.unheard && b.zone == l.basis.zone {
		b.versions = l.basis.versions
	}
	return b
}

// Confirm reports whether the newest list is still right. If it is, it counts as recent again.
func (l *Lister) Confirm(now time.Duration, b Basis) bool {
	if !l.hasList() || b.versions == nil || !b.same(l.basis) {
		return false
	}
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
		l.taker = census.NewTaker(l.care)
	}
	l.number++
	l.taking = true
	round := census.Round{History: from, Edition: census.Edition{Term: l.history.Term(), Number: l.number}, Held: b.held}
	appended, onlyAppended := b.appendedTo(l.basis)
	var readers []func() ([]event.Entry, error)
	for piece := range appended.ByPage() {
		read, _ := l.history.Ledger.Reader(piece)
		readers = append(readers, read)
	}
	earlier := cmp.Or(b.versions, &charts.Versions{})
	if !onlyAppended {
		b.versions = new(charts.VersionsOf(l.history.Ledger, b.shared))
	}
	taker := l.taker
	secret := l.secret
	return func() Taken {
		if !onlyAppended {
			changed, _ := b.versions.Since(*earlier)
			round.Changed = slices.Collect(changed)
		}
		for _, read := range readers {
			entries, err := read()
			if err != nil {
				return Taken{err: err}
			}
			round.Appended = append(round.Appended, entries...)
		}
		list, err := taker.Take(round, secret)
		return Taken{list: list, basis: b, err: err}
	}
}

// Finish makes a new list the newest. After a failure it forgets every list, and rests before it starts again.
func (l *Lister) Finish(now time.Duration, t Taken) {
	l.taking = false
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
	return b.shared == other.shared && slices.Equal(b.known, other.known) && slices.Equal(b.held, other.held)
}

// appendedTo gives the new positions, if all that has happened is that a few whole entries were added at the end.
func (b Basis) appendedTo(was Basis) (appended event.Spans, only bool) {
	appended = b.known.Minus(was.known)
	atEnd := len(appended) == 0 || len(was.known) == 0 || was.known[len(was.known)-1].Last().Before(appended[0].First())
	grown := Basis{known: was.known.Union(appended), held: was.held.Union(appended), shared: was.shared}
	if b.versions == nil || !atEnd || appended.Len() > maxAppended || !b.same(grown) {
		return nil, false
	}
	return appended, true
}
