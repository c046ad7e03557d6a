// Package lists keeps phones' lists of the charts in use up to date. It decides when a list is made again, how much of the
// history is read for that, and whether a phone is sent the whole list or only what has changed.
//
// Every open app asks for the list every few seconds. So one list serves all who ask within a short time, and most
// lists are made by adding a few new entries to the last. Package census has the format, and folds the charts.
//
// Its invariants:
//  1. No list is made until a phone or the directory asks, and only one is being made at a time.
//  2. A list is given out only in the term that made it, and with the time at which it was last known to be right.
//  3. A phone that asks for a fresh list gets one that has everything which the server had when it asked.
//  4. The old lists that are kept, to send differences from, are bounded in number and in lines.
//  5. What is stored (stored.go) is a cache. If it is lost, damaged, stale or of another release, that costs only time.
package lists

import (
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/history"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

const (
	// A list is given out for this long, though more has been written. It is under the app's period for asking.
	listLasts = 3 * time.Second
	// A phone whose list is older than this many gets the whole of the newest.
	listsKept = 200
	// Fewer are kept if they would have more lines than this, which take about 70 MB.
	linesKept = 500_000
)

// A Lister is the lists that one server has made, and the phones that wait for one.
type Lister struct {
	history *history.History
	care    census.Care
	secret  trust.Secret
	files   store.FileCache
	release string

	askers []asker
	wanted bool   // by a caller of InUse
	number uint32 // of the last list that was begun

	lists     []*census.List // the newest last
	basis     Basis          // of the newest
	checkedAt time.Duration  // when the newest was last known to be right
	taker     *storedTaker   // nil before the first list, and after a failure
	taking    bool
	restUntil time.Duration // after a failure
}

type asker struct {
	session *clients.Session
	term    event.Term
	have    census.Edition
	version uint64 // of the history, which the list must have reached; zero if a recent one will do
}

// New returns a Lister for the server with a secret key. Without care, it ignores every request.
func New(h *history.History, care census.Care, secret trust.Secret, files store.FileCache, release string) *Lister {
	return &Lister{history: h, care: care, secret: secret, files: files, release: release}
}

// Ask takes a phone's request, in place of any that it has waiting.
func (l *Lister) Ask(c *clients.Session, m *wire.AskList) {
	if !c.Fenced || l.care == nil {
		return
	}
	a := asker{session: c, term: l.history.Term(), have: m.Have}
	if m.Fresh {
		a.version = l.version()
	}
	l.askers = slices.DeleteFunc(l.askers, func(other asker) bool { return other.session == c || other.session.Closed })
	l.askers = append(l.askers, a)
}

// version rises with whatever can change a list: the history, or the wards that have phones.
func (l *Lister) version() uint64 {
	return l.history.Ledger.Version() + uint64(l.history.Roster.Vector().Len())
}

// InUse is the charts of a recent list that has read some positions. If there is no such list, one becomes due.
func (l *Lister) InUse(now time.Duration, read event.Spans) (charts []event.Entity, ok bool) {
	if !l.hasRecent(now) || len(read.Minus(l.basis.known)) > 0 {
		l.wanted = true
		return nil, false
	}
	for _, line := range l.newest().Lines {
		charts = append(charts, line.Entity)
	}
	return charts, true
}

// Wanted reports whether the list that InUse lacked has yet to be made.
func (l *Lister) Wanted() bool { return l.wanted }

// Due reports whether anyone is waiting for a list, and something can be done for them now.
func (l *Lister) Due(now time.Duration) bool {
	return (l.wanted || len(l.askers) > 0) && !l.taking && now >= l.restUntil
}

// An Answer is the newest list, for one phone.
type Answer struct {
	To *clients.Session
	// Known is set if the phone has a list that is still kept, and so is sent only the difference.
	Known bool
	// Same is set if that is the newest, so that there is nothing to work out.
	Same  bool
	Build func() *wire.List // safe on any goroutine
}

// Answers serves those who are waiting, if the newest list is recent and will do for them.
func (l *Lister) Answers(now time.Duration) (answers []Answer) {
	if !l.hasRecent(now) {
		return nil
	}
	l.askers = slices.DeleteFunc(l.askers, func(a asker) (done bool) {
		if !a.session.Fenced {
			return true
		}
		if a.version > l.basis.version {
			return false
		}
		answers = append(answers, l.answer(a))
		return true
	})
	return answers
}

func (l *Lister) answer(a asker) Answer {
	newest := l.newest()
	old := &census.List{}
	i := slices.IndexFunc(l.lists, func(list *census.List) bool { return list.Header.Edition == a.have })
	if i >= 0 {
		old = l.lists[i]
	}
	out := &wire.List{AsOf: l.basis.asOf, Standing: l.basis.standing, Silences: l.basis.Silences, Unsent: l.basis.Unsent, Term: a.term}
	return Answer{To: a.session, Known: i >= 0, Same: old == newest, Build: func() *wire.List {
		if old != newest {
			out.Pack(newest.Since(old))
		}
		return out
	}}
}

func (l *Lister) hasList() bool {
	return len(l.lists) > 0 && l.newest().Header.Edition.Term == l.history.Term()
}

func (l *Lister) hasRecent(now time.Duration) bool {
	return l.hasList() && now-l.checkedAt <= listLasts
}

func (l *Lister) newest() *census.List { return l.lists[len(l.lists)-1] }

// keep adds the newest list, and drops old ones to make room. The one before it always stays, for the phones that keep up.
func (l *Lister) keep(list *census.List) {
	kept := min(listsKept, max(linesKept/max(len(list.Lines), 1), 2))
	l.lists = slices.Delete(l.lists, 0, max(0, len(l.lists)+1-kept))
	l.lists = append(l.lists, list)
}
