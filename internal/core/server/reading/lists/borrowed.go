package lists

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
)

// A new server does not have the lists that its phones have, and to send each phone a whole one can take ten seconds of air.
// So it borrows the few that most of them have, and sends the changes from those.

const (
	// The first list that is offered is borrowed, to go on from. Another is once so many phones that have it are waiting.
	worthBorrowing = 4
	mostBorrowed   = 8
	// Another phone is asked if a list has not come within this time. The whole site's handshakes may be ahead of it.
	lendsWithin = 8 * time.Second
	// A list is kept for this long after a phone last named it.
	borrowedFor = time.Minute
)

// A loan is a list of an earlier term's, or the wish for one.
type loan struct {
	edition census.Edition
	list    *census.List // nil until it has come
	from    *clients.Session
	at      time.Duration // when it was asked for, or last named
}

// coming reports whether a list that has been asked for is still to be expected. The loan may be nil.
func (lent *loan) coming(now time.Duration) bool {
	return lent != nil && lent.list == nil && !lent.from.Closed && now-lent.at < lendsWithin
}

func (l *Lister) loanOf(edition census.Edition) *loan {
	if i := slices.IndexFunc(l.loans, func(lent *loan) bool { return lent.edition == edition }); i >= 0 {
		return l.loans[i]
	}
	return nil
}

// noteNamed keeps the lists that a request names or a phone is waiting with, and drops those that nobody has lately.
func (l *Lister) noteNamed(now time.Duration, m *wire.AskList) {
	l.loans = slices.DeleteFunc(l.loans, func(lent *loan) bool {
		waitsWithIt := func(a asker) bool { return a.have == lent.edition }
		if lent.list != nil && (lent.edition == m.Have || lent.edition == m.Ordinary || slices.ContainsFunc(l.askers, waitsWithIt)) {
			lent.at = now
		}
		return now-lent.at > borrowedFor
	})
}

// borrows reports whether a phone that has offered its list is to be asked for it.
func (l *Lister) borrows(now time.Duration, c *clients.Session, edition census.Edition) bool {
	alike := 1
	for _, a := range l.askers {
		if a.have == edition {
			alike++
		}
	}
	if alike < worthBorrowing && len(l.loans) > 0 || c.Client.Slow() || l.find(edition) != nil {
		return false
	}
	lent := l.loanOf(edition)
	if lent == nil && len(l.loans) < mostBorrowed {
		lent = &loan{edition: edition}
		l.loans = append(l.loans, lent)
	} else if lent == nil || lent.from == c || lent.coming(now) {
		return false
	}
	lent.from, lent.at = c, now
	return true
}

// takeLent ignores a list that was not asked for, or that its server did not sign.
func (l *Lister) takeLent(c *clients.Session, m *wire.AskList) {
	lent := l.loanOf(m.Have)
	if lent == nil || lent.list != nil || lent.from != c {
		return
	}
	if changes, err := m.LentChanges(); err == nil && changes.Header.Edition == m.Have {
		server, _ := l.history.Roster.ServerOf(m.Have.Term)
		lent.list, _ = new(census.List).Apply(changes, server) // it is nil after an error
	}
}

// find gives one of this server's lists, or a borrowed one, or nil.
func (l *Lister) find(edition census.Edition) *census.List {
	if i := slices.IndexFunc(l.lists, func(list *census.List) bool { return list.Header.Edition == edition }); i >= 0 {
		return l.lists[i]
	}
	if lent := l.loanOf(edition); lent != nil {
		return lent.list
	}
	return nil
}
