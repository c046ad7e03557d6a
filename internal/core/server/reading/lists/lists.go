// Package lists keeps phones' lists of the charts in use up to date. It decides when a list is made again, how much of the
// history is read for that, and whether a phone is sent the whole list or only what has changed (borrowed.go).
//
// Every open app asks for the list every few seconds. So one list serves all who ask within a short time, and most
// lists are made by adding a few new entries to the last. Package census has the format, and folds the charts.
//
// Its invariants:
//  1. No list is made until a phone or the directory asks, and only one is being made at a time.
//  2. A list is given out only in the term that made it, and with the time at which it was last known to be right.
//  3. A phone that asks for a fresh list gets one that has everything which the server had when it asked.
//  4. The old lists that are kept, to send differences from, are bounded in number and in lines.
//  5. A list that is made while a rebuild still lacks records is early, and says what it may lack. It follows from a
//     borrowed list (sequel.go) or, failing that, from the snapshot (early.go).
//  6. The whole history is read only if neither a snapshot nor an earlier list says which charts were in use.
//  7. What is stored (stored.go) is a cache. If it is lost, damaged, stale or of another release, that costs only time.
//
// # Limits
//
// These bound promise 5 in docs/internals/promises.md.
//
//   - With no snapshot, as after an import, a server's first list of the charts in use reads every chart, and apps say that
//     they have not checked until then. A snapshot from 0.8.0 gives a list that says it is partial.
//   - A list is borrowed only if it has 128 lines, and a phone on a fast link has it. One that follows does not vouch for a patient
//     who has been registered since, until the directory's volumes show that they were not here before, or their past has come.
//     A patient is not listed for a ward whose care after a discharge was dated before it, by a phone that had not heard of it and
//     whose clock was over ten minutes slow with no sign of that. The list can also lack the last ward of a patient who is back
//     in another, by an arrival that such a clock dated before their discharge.
//   - One from the snapshot leaves out used blood that has had no record since the snapshot, even with an open alert. It names the
//     other wristbands of a patient who has come back only once their old pages are here. At 500 patients, a slow phone takes
//     from 25 s to over a minute to count the free beds, and says how many charts are left.
//   - A chart that the snapshot leaves out waits for its own pages, as all do until some phone has a snapshot. Where over about
//     a hundred open charts are quiet, those quiet longest may be left out. The early board waits for all of those, and calls
//     no dose due. Searches, exports and imports of lists wait for the whole site.
//   - After an upgrade or a change of zone, a patient who had left and now counts as in care is listed only once the server has
//     read every chart again.
package lists

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

const (
	// A list is given out for this long, though more has been written. It is under the app's period for asking.
	listLasts = 3 * time.Second
	// An early one that names silent phones is looked at again sooner, since most of those are only just being heard.
	silencesLast = time.Second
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

	lists     []*census.List                 // the newest last
	packed    map[*census.List]func() []byte // the changes to the newest from each that has been asked for, or from nil
	loans     []*loan
	basis     Basis            // of the newest
	shortlist census.Shortlist // likewise
	checkedAt time.Duration    // when the newest was last known to be right
	taking    bool
	restUntil time.Duration // after a failure

	taker *storedTaker // nil before the first ordinary list, and after a failure
	taken Basis        // of that one's last round
	// One of these two serves until the ordinary taker has warmed up, by reading the charts in use whole.
	sequel        *sequelTaker
	early         *earlyTaker
	warming, warm bool
	guide         directory.Guide // the last that had a snapshot, until then
	distrusted    bool

	suggested   []event.Entity // by Suggest, since the last round
	suggestions uint64         // how many times that has added any
}

type asker struct {
	session  *clients.Session
	term     event.Term
	at       int64
	have     census.Edition
	ordinary census.Edition  // as in wire.AskList
	silences uint64          // as in wire.AskList
	news     *wire.Following // as in wire.AskList
	version  uint64          // of the history, which the list must have reached; zero if a recent one will do
}

// New returns a Lister for the server with a secret key. Without care, it ignores every request.
func New(h *history.History, care census.Care, secret trust.Secret, files store.FileCache, release string) *Lister {
	return &Lister{history: h, care: care, secret: secret, files: files, release: release}
}

// Ask takes a phone's request, in place of any that it has waiting. The time is the site's, in Unix milliseconds.
// It returns an answer only if it wants to borrow the phone's list first.
func (l *Lister) Ask(now time.Duration, c *clients.Session, m *wire.AskList, present int64) *wire.List {
	if !c.Fenced || l.care == nil {
		return nil
	}
	l.askers = slices.DeleteFunc(l.askers, func(other asker) bool { return other.session == c || other.session.Closed })
	l.noteNamed(now, m)
	if len(m.Lent) > 0 {
		l.takeLent(c, m)
	} else if m.Offers && l.borrows(now, c, m.Have) {
		return &wire.List{Term: l.history.Term(), Borrows: true}
	}
	a := asker{session: c, term: l.history.Term(), have: m.Have, ordinary: m.Ordinary, silences: m.Silences, news: m.News, at: present}
	if m.Fresh {
		a.version = l.version()
	}
	l.askers = append(l.askers, a)
	return nil
}

// version rises with whatever can change a list: the history, or the wards that have phones.
func (l *Lister) version() uint64 {
	return l.history.Ledger.Version() + uint64(l.history.Roster.Vector().Len()) + l.suggestions
}

// InUse is the shortlist of a recent list, and the positions that it accounts for, if it has read
// some positions. If there is no such list, one becomes due.
func (l *Lister) InUse(now time.Duration, read event.Spans) (_ census.Shortlist, judged event.Spans, ok bool) {
	if !l.hasRecent(now) || len(read.Minus(l.basis.known)) > 0 {
		l.wanted = true
		return census.Shortlist{}, nil, false
	}
	return l.shortlist, l.newest().Judged(), true
}

// Shortlisted is InUse for a caller whom a list of any age will suit, even an earlier term's, if it is not partial.
func (l *Lister) Shortlisted() (_ census.Shortlist, judged event.Spans, ok bool) {
	if len(l.lists) == 0 || l.newest().Partial() {
		l.wanted = l.care != nil
		return census.Shortlist{}, nil, false
	}
	return l.shortlist, l.newest().Judged(), true
}

// Suggest has some charts judged for the next list, since a fold of the whole history has found them to be in use. A list
// that began from a shortlist, or under another release, may never have read them.
func (l *Lister) Suggest(entities []event.Entity) {
	before := len(l.suggested)
	for _, entity := range entities {
		if len(l.lists) > 0 {
			if _, listed := l.newest().Find(entity); listed {
				continue
			}
		}
		l.suggested = append(l.suggested, entity)
	}
	if len(l.suggested) > before {
		slices.SortFunc(l.suggested, census.CompareEntities)
		l.suggested = slices.Compact(l.suggested)
		l.suggestions++
	}
}

// Early reports whether lists are being made from a snapshot.
func (l *Lister) Early() bool { return l.early != nil }

// Gathering gives the first few charts of the newest list that lack something, unless any chart may.
func (l *Lister) Gathering() (charts []event.Entity) {
	const mostHurried = 64
	if !l.hasList() || !l.newest().Early() || l.newest().Partial() {
		return nil
	}
	lines := l.newest().Limits.Gathering
	for _, i := range lines[:min(len(lines), mostHurried)] {
		charts = append(charts, l.newest().Lines[i].Entity)
	}
	return charts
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
	// Same is set if the phone has the newest, so that there is nothing to work out.
	Same  bool
	Build func() *wire.List // safe on any goroutine
	// News is as the phone asked. Had is the positions that its lists have named, if the server has those lists.
	News *wire.Following
	Had  event.Spans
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
		if l.loanOf(a.have).coming(now) { // or it would be sent the whole list
			return false
		}
		answer := l.answer(a)
		answer.News, answer.Had = a.news, l.Edition(a.have).Header.Held.Union(l.Edition(a.ordinary).Header.Held)
		answers = append(answers, answer)
		return true
	})
	return answers
}

func (l *Lister) answer(a asker) Answer {
	newest, old := l.newest(), l.find(a.have)
	out := &wire.List{AsOf: l.basis.asOf, Standing: l.basis.standing, Silences: l.basis.Silences, Unsent: l.basis.Unsent, Term: a.term}
	out.Waited = max(0, out.AsOf-a.at)
	if a.silences == wire.SumOfSilences(out.Silences) {
		out.Silences, out.SameSilences = nil, true
	}
	if old == newest {
		return Answer{To: a.session, Same: true, Build: func() *wire.List { return out }}
	}
	choices := []func() []byte{l.changesFrom(old)}
	if ordinary := l.find(a.ordinary); ordinary != nil && !newest.Early() {
		choices = append(choices, l.changesFrom(ordinary))
	}
	return Answer{To: a.session, Build: func() *wire.List {
		for _, pack := range choices {
			if packed := pack(); out.Packed == nil || len(packed) < len(out.Packed) {
				out.Packed = packed
			}
		}
		return out
	}}
}

// changesFrom returns a function, safe on any goroutine, that packs the changes to the newest list from another, or from nil.
func (l *Lister) changesFrom(old *census.List) func() []byte {
	if newest := l.newest(); l.packed[old] == nil {
		l.packed[old] = sync.OnceValue(func() []byte { return wire.PackChanges(newest.Since(cmp.Or(old, &census.List{}))) })
	}
	return l.packed[old]
}

// FirstIsComing reports whether the first early list of the term is being made, for which every dose on the site waits.
func (l *Lister) FirstIsComing() bool { return l.taking && l.early != nil && !l.hasList() }

func (l *Lister) hasList() bool {
	return len(l.lists) > 0 && l.newest().Header.Edition.Term == l.history.Term()
}

func (l *Lister) hasRecent(now time.Duration) bool {
	if l.basis.early != "" && len(l.basis.Silences) > 0 {
		return l.hasList() && now-l.checkedAt <= silencesLast
	}
	return l.hasList() && now-l.checkedAt <= listLasts
}

func (l *Lister) newest() *census.List { return l.lists[len(l.lists)-1] }

// keep adds the newest list, and drops old ones to make room. The one before it always stays, for the phones that keep up.
func (l *Lister) keep(list *census.List) {
	kept := min(listsKept, max(linesKept/max(len(list.Lines), 1), 2))
	l.lists = slices.Delete(l.lists, 0, max(0, len(l.lists)+1-kept))
	l.lists, l.packed = append(l.lists, list), map[*census.List]func() []byte{}
}
