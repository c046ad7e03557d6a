package server

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/charts"
	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A list is given out for this long, though more has been written. It is under the app's period for asking.
	listLasts = 3 * time.Second
	// A phone whose list is older than this many gets the whole of the newest.
	listsKept = 200
	// Fewer are kept if they would have more lines than this, which take about 70 MB.
	linesKept = 500_000
	// Up to this many new entries are added to the last list. After more, the charts that changed are read again.
	maxAppended = 2 * DefaultPageSize
)

// A listing is the lists of charts in use that this server has made. It makes none until a phone asks.
type listing struct {
	askers    []listAsked
	lists     []*census.List // the newest last
	made      time.Duration
	asOf      int64 // when the newest was last known to be right, in Unix milliseconds
	number    uint32
	taking    bool
	taker     *census.Taker // nil before the first list, and after a failure
	basis     listBasis
	restUntil time.Duration // after a failure
}

type listAsked struct {
	session *session
	have    census.Edition
	version uint64 // of the history, which the list must have reached; zero if a recent one will do
}

// A listBasis is the ledger as the newest list found it.
type listBasis struct {
	known, held event.Spans
	version     uint64
	shared      charts.SharedVersion
	wards       []string  // that have phones; a patient who is moved to any other stays on the last one's board
	versions    *Versions // from the last time that they were compared
}

func (s *Server) onAskList(c *session, m *wire.AskList) {
	if !c.Fenced || s.cfg.Care == nil {
		return
	}
	asked := listAsked{session: c, have: m.Have}
	if m.Fresh {
		asked.version = s.listVersion()
	}
	s.listing.askers = slices.DeleteFunc(s.listing.askers, func(a listAsked) bool { return a.session == c || a.session.Closed })
	s.listing.askers = append(s.listing.askers, asked)
}

// listVersion rises with whatever can change a list: the history, or the wards that have phones.
func (s *Server) listVersion() uint64 { return s.ledger.Version() + uint64(s.roster.Vector().Len()) }

// sendLists answers those that have asked. While a rebuild needs the channel, they wait.
func (s *Server) sendLists() {
	l := &s.listing
	if len(l.askers) == 0 || l.taking || s.now.Mono < l.restUntil || s.working() {
		return
	}
	if l.has(s.terms.Open()) && s.now.Mono-l.made <= listLasts {
		l.askers = slices.DeleteFunc(l.askers, s.sendList)
	}
	if len(l.askers) == 0 {
		return
	}
	s.renewList()
	if !l.taking {
		l.askers = slices.DeleteFunc(l.askers, s.sendList)
	}
}

func (l *listing) has(term event.Term) bool {
	return len(l.lists) > 0 && l.newest().Header.Edition.Term == term
}

func (l *listing) newest() *census.List { return l.lists[len(l.lists)-1] }

// sendList reports whether a request is done with.
func (s *Server) sendList(asked listAsked) bool {
	if !asked.session.Fenced || asked.version > s.listing.basis.version {
		return !asked.session.Fenced
	}
	newest := s.listing.newest()
	out := &wire.List{AsOf: s.listing.asOf}
	old := &census.List{}
	lane := catchingUp
	if i := slices.IndexFunc(s.listing.lists, func(l *census.List) bool { return l.Header.Edition == asked.have }); i >= 0 {
		old = s.listing.lists[i]
		lane = delivery.Reading // it is a few hundred bytes, which pacing would make two turns on the air
	}
	s.lanes.Add(asked.session, lane, delivery.Message{Quick: old == newest, Build: func() (wire.Message, error) {
		if old != newest {
			out.Pack(newest.Since(old))
		}
		return out, nil
	}})
	return true
}

// renewList starts on a new list, unless the newest is still right.
func (s *Server) renewList() {
	l := &s.listing
	asOf := s.clock.Present()
	was := l.basis
	now := listBasis{known: s.ledger.Known(), held: s.ledger.Held(s.ledger.Known()), versions: was.versions}
	now.version = s.listVersion()
	now.shared = s.sharedVersion()
	now.wards = roster.Wards(slices.Values(s.roster.Members()))
	if !slices.Equal(now.wards, was.wards) {
		was.versions = nil // so every chart is read again
	}
	if l.has(s.terms.Open()) && was.versions != nil && now.same(was) {
		l.basis = now
		l.made = s.now.Mono
		l.asOf = asOf
		return
	}
	if l.taker == nil {
		l.taker = census.NewTaker(s.cfg.Care)
	}
	l.number++
	round := census.Round{History: s.historyNow(), Edition: census.Edition{Term: s.terms.Open(), Number: l.number}, Held: now.held}
	appended, only := now.appendedTo(was)
	readers := s.readersOf(appended)
	if !only {
		now.versions = new(s.Versions())
	}
	taker, secret := l.taker, s.cfg.Identity.Secret
	l.taking = true
	s.later(func() func() {
		if !only {
			round.Changed = changedBetween(was.versions, *now.versions)
		}
		var list *census.List
		var err error
		if round.Appended, err = readAll(readers); err == nil {
			list, err = taker.Take(round, secret)
		}
		return func() { s.tookList(list, err, now, asOf) }
	})
}

func (s *Server) tookList(list *census.List, err error, basis listBasis, asOf int64) {
	l := &s.listing
	if err != nil {
		*l = listing{askers: l.askers, number: l.number, restUntil: s.now.Mono + listLasts}
		return
	}
	l.taking = false
	l.basis = basis
	l.made = s.now.Mono
	l.asOf = asOf
	l.keep(list)
}

// keep adds the newest list, and drops old ones to make room. The one before it always stays, for the phones that keep up.
func (l *listing) keep(list *census.List) {
	kept := min(listsKept, max(linesKept/max(len(list.Lines), 1), 2))
	l.lists = append(slices.Delete(l.lists, 0, max(0, len(l.lists)+1-kept)), list)
}

func (b listBasis) same(other listBasis) bool {
	return b.shared == other.shared && slices.Equal(b.known, other.known) && slices.Equal(b.held, other.held)
}

// appendedTo gives the new positions, if all that has happened is that a few whole entries were added at the end.
func (b listBasis) appendedTo(was listBasis) (appended event.Spans, only bool) {
	appended = b.known.Minus(was.known)
	atEnd := len(appended) == 0 || len(was.known) == 0 || was.known[len(was.known)-1].Last().Before(appended[0].First())
	grown := listBasis{known: was.known.Union(appended), held: was.held.Union(appended), shared: was.shared}
	if was.versions == nil || !atEnd || appended.Len() > maxAppended || !b.same(grown) {
		return nil, false
	}
	return appended, true
}

func changedBetween(was *Versions, now Versions) []event.Entity {
	changed, _ := now.Since(*cmp.Or(was, &Versions{}))
	return slices.Collect(changed)
}

// historyNow is safe on any goroutine.
func (s *Server) historyNow() census.History {
	snapshot := s.Snapshot()
	return census.History{Stamps: snapshot.Stamps(), Read: snapshot.Charts(), Ward: snapshot.Ward, Wards: snapshot.Wards()}
}

func (s *Server) readersOf(set event.Spans) (readers []func() ([]event.Entry, error)) {
	for piece := range set.ByPage() {
		read, _ := s.ledger.Reader(piece)
		readers = append(readers, read)
	}
	return readers
}

func readAll(readers []func() ([]event.Entry, error)) (all []event.Entry, err error) {
	for _, read := range readers {
		entries, err := read()
		if err != nil {
			return nil, err
		}
		all = append(all, entries...)
	}
	return all, nil
}
