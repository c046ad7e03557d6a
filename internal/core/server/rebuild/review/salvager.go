package review

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/safety/repair"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	releaseEvery  = time.Second
	askAgainEvery = 30 * time.Second
	maxMarksAsked = 1024
)

// A Salvager fetches and examines the runs that servers' revocations exclude. It works on one answer at a time, since
// most phones hold the same runs. Each goes through two jobs (examine.go).
type Salvager struct {
	history *history.History
	clients *clients.Table
	queue   *Queue

	held       clients.Notes[*clients.Client, exclusions]
	examined   map[runstore.Mark][]event.ID // the events of each run that has been fetched
	unsalvaged map[event.Position]event.ID  // those of them at void positions, until they are salvaged
	reported   bool                         // some client has reported an excluded run
	examining  bool                         // a job is under way
	own        []runstore.Item              // this server's excluded runs, whose valid entries are still to be sealed again
	coded      excludedShares
	dockets    map[runstore.Mark]bool        // those of the examined runs that are dockets
	namesOnly  map[runstore.Mark]naming      // the examined runs that lack bodies
	unheld     map[runstore.Mark]event.Spans // the positions of the examined runs that the queue had no room for
	left       map[string]event.Span         // the blocks of the shares that phones have left on the disk, by key
	releasedAt time.Duration
	retriedAt  time.Duration
}

// exclusions is what one client has of excluded runs.
type exclusions struct {
	wire.Excluded // as it last reported
	asked
}

// asked is what one session has been asked for. A new session is asked afresh.
type asked struct {
	session  *clients.Session
	withheld map[runstore.Mark]bool    // it did not give these
	spans    map[run.Parts]event.Spans // of a revoked phone, which is not told of revocations and so keeps nothing apart
	coded    [share.LayerCount]event.Spans
	// A phone that cannot read something leaves it out of its answer, and may be able to later.
	unanswered, due []*Ask
}

// An Ask is what one transfer is to bring: marked runs, or the runs or the symbols of some spans of one page.
type Ask struct {
	marks []runstore.Mark
	spans event.Spans
	level run.Parts    // set if it is runs: the parts that they must have
	layer *share.Layer // set if it is symbols
}

// Message is the request that starts the transfer.
func (a *Ask) Message(first wire.Read) wire.Message {
	switch {
	case len(a.marks) > 0:
		return &wire.AskExcluded{Read: first, Marks: a.marks}
	case a.layer != nil:
		return &wire.AskSymbols{Read: first, Pages: []wire.SymbolsOfPage{{Spans: a.spans, Count: share.Half}}, Layer: *a.layer, Proofs: true}
	}
	return &wire.Ask{Read: first, Spans: a.spans, Level: a.level}
}

// NewSalvager returns a Salvager that puts what is not valid in a queue.
func NewSalvager(h *history.History, table *clients.Table, queue *Queue) *Salvager {
	s := &Salvager{history: h, clients: table, queue: queue, examined: map[runstore.Mark][]event.ID{}, unsalvaged: map[event.Position]event.ID{}}
	s.namesOnly = map[runstore.Mark]naming{}
	s.dockets, s.unheld = map[runstore.Mark]bool{}, map[runstore.Mark]event.Spans{}
	s.loadTraces()
	return s
}

// Quarantine takes this server's excluded runs out of the history, and holds their events. The runs stay in the store,
// so one that cannot be read now is tried again at the next start.
func (s *Salvager) Quarantine(damage *repair.Log) {
	runs := s.history.Runs
	runs.Withhold(s.history.Excludes)
	s.own = runs.Withheld()
	for _, it := range s.own {
		r, err := runs.Read(it)
		if err != nil {
			damage.Note(it.Span, err)
			continue
		}
		entries, _ := r.Open() // what cannot be decoded has nothing to review
		if run.IsDocket(it.Span) {
			s.queue.holdDocket(entries)
			continue
		}
		for i := range entries {
			s.queue.holdEntry(&entries[i])
		}
	}
}

// AskAgain is for when the queue has room. It has the runs that did not fit fetched and examined once more, wherever they are.
func (s *Salvager) AskAgain() {
	if len(s.unheld) == 0 {
		return
	}
	for mark, positions := range s.unheld {
		delete(s.examined, mark)
		s.coded.examined = s.coded.examined.Minus(positions)
	}
	clear(s.unheld)
	s.own = s.history.Runs.Withheld()
	for _, h := range s.clients.All {
		s.held.Of(h).asked = asked{}
	}
}

// NoteReport takes a client's word on the excluded runs that it has.
func (s *Salvager) NoteReport(h *clients.Client, excluded wire.Excluded) {
	s.held.Of(h).Excluded = excluded
	s.reported = s.reported || len(excluded.Marks) > 0
}

// Needed reports whether the site can have any excluded run. Most sites never do.
func (s *Salvager) Needed() bool {
	return s.reported || len(s.own) > 0 || s.history.Roster.AnyServerRevoked()
}

// Reported is the positions of those runs.
func (s *Salvager) Reported(h *clients.Client) event.Spans { return s.held.Of(h).Spans }

// Forget drops what is known of a mirror that has gone.
func (s *Salvager) Forget(h *clients.Client) { s.held.Reset(h) }

// NoteSealedLate notes a block that has decoded to a run which was sealed after its server's revocation.
func (s *Salvager) NoteSealedLate(span event.Span) {
	s.coded.sealedLate = s.coded.sealedLate.Union(event.Spans{span})
}

// Examining reports whether a job is under way, so that nothing more should be started.
func (s *Salvager) Examining() bool { return s.examining }

// Busy reports whether there are excluded runs within reach that have not been looked at. A slow or a stolen phone does
// not hold the site up.
func (s *Salvager) Busy() bool {
	if s.examining || len(s.own) > 0 {
		return true
	}
	return s.Needed() && slices.ContainsFunc(s.clients.All, func(h *clients.Client) bool {
		return !h.Slow() && !h.Member.Revoked && s.wantedOf(h) != nil
	})
}

// Next is the session that should be asked for something, and what. Both are nil if there is none.
func (s *Salvager) Next() (*clients.Session, *Ask) {
	for _, h := range s.clients.All {
		if ask := s.wantedOf(h); ask != nil {
			return h.Session, ask
		}
	}
	for _, h := range s.clients.All { // these do not make the server busy
		for x := s.held.Of(h); h.Ready && x.session == h.Session && len(x.due) > 0; {
			ask := x.due[0]
			x.due = x.due[1:]
			if s.stillHas(h, ask) {
				return h.Session, ask
			}
		}
	}
	return nil, nil
}

// stillHas reports whether a client still says that it has something that it was asked for in vain.
func (s *Salvager) stillHas(h *clients.Client, ask *Ask) bool {
	if ask.layer != nil {
		return slices.ContainsFunc(ask.spans, h.Shares.Layer(*ask.layer).Overlaps)
	}
	unexamined := func(mark runstore.Mark) bool {
		return s.examined[mark] == nil && slices.Contains(s.held.Of(h).Marks, mark)
	}
	return slices.ContainsFunc(ask.marks, unexamined) || slices.ContainsFunc(ask.spans, heldOnlyAt(h.Holdings, ask.level).Overlaps)
}

// levels are the forms in which a phone may hold entries, the fullest first.
var levels = []run.Parts{run.Whole, run.Index | run.Essential, run.Sliced, run.Index}

// heldOnlyAt is the positions that a phone holds in one of those forms, and not in one that makes it needless.
func heldOnlyAt(held runstore.Holdings, level run.Parts) event.Spans {
	switch level {
	case run.Whole:
		return held.Whole
	case run.Index | run.Essential:
		return held.Essential.Minus(held.Whole)
	case run.Sliced:
		return held.Sliced.Minus(held.Whole)
	}
	return held.Index.Minus(held.Essential).Minus(held.Sliced)
}

// askedOf is a client's exclusions, with what its present session has been asked.
func (s *Salvager) askedOf(h *clients.Client) *exclusions {
	x := s.held.Of(h)
	if x.session != h.Session {
		x.asked = asked{session: h.Session}
	}
	return x
}

// wantedOf is what a client should be asked for next, or nil.
func (s *Salvager) wantedOf(h *clients.Client) *Ask {
	x := s.held.Of(h)
	if !h.Ready || len(x.Marks)+len(h.Shares) == 0 && !h.Member.Revoked {
		return nil
	}
	x = s.askedOf(h)
	var marks []runstore.Mark
	for _, mark := range x.Marks {
		if s.examined[mark] == nil && !x.withheld[mark] && len(marks) < maxMarksAsked {
			marks = append(marks, mark)
		}
	}
	if len(marks) > 0 {
		return &Ask{marks: marks}
	}
	void := s.history.Void
	if h.Member.Revoked {
		for _, level := range levels {
			if spans := heldOnlyAt(h.Holdings, level).Intersect(void).Minus(x.spans[level]); len(spans) > 0 {
				return &Ask{spans: spans.Within(spans[0].Page()), level: level}
			}
		}
	}
	if !slices.ContainsFunc(void, h.Shares.Overlaps) && len(s.coded.sealedLate) == 0 {
		return nil
	}
	for layer := range share.LayerCount {
		if spans := s.coded.wanted(h.Shares.Layer(layer), void).Minus(x.coded[layer]); len(spans) > 0 {
			return &Ask{spans: spans.Within(spans[0].Page()), layer: &layer}
		}
	}
	return nil
}

// noteAnswered keeps a client that gave nothing new from being asked for the same again.
func (s *Salvager) noteAnswered(h *clients.Client, ask *Ask) {
	x := s.held.Of(h)
	if ask.layer != nil {
		x.coded[*ask.layer] = x.coded[*ask.layer].Union(ask.spans)
		return
	}
	if x.spans == nil {
		x.spans = map[run.Parts]event.Spans{}
	}
	x.spans[ask.level] = x.spans[ask.level].Union(ask.spans)
	if slices.ContainsFunc(ask.marks, func(mark runstore.Mark) bool { return s.examined[mark] != nil }) {
		return
	}
	if x.withheld == nil {
		x.withheld = map[runstore.Mark]bool{}
	}
	for _, mark := range ask.marks {
		x.withheld[mark] = true
	}
}

// A Release lets a session drop some excluded runs.
type Release struct {
	To    *clients.Session
	Marks []runstore.Mark
}

// Due reports whether it is time to look again for what can be released or is salvaged, and if so notes that.
func (s *Salvager) Due(now time.Duration) bool {
	if now-s.releasedAt < releaseEvery {
		return false
	}
	s.releasedAt = now
	if now-s.retriedAt >= askAgainEvery {
		s.retriedAt = now
		for _, h := range s.clients.All {
			x := s.held.Of(h)
			x.due = append(x.due, x.unanswered...)
			x.unanswered = nil
		}
	}
	return true
}

// Releases is the excluded runs that nothing depends on any more, once it has stored those that are traces. The function
// that it is given says which of some positions are not yet safe. A retiring phone does not wait for those that are given up,
// nor for rejected events once their rejections are safe. Other phones keep those, since they can still be accepted.
// No phone need keep a docket whose events are safe in wrappers.
func (s *Salvager) Releases(unsafe func(event.Spans) event.Spans, givenUp event.Spans, rejectionsSafe bool) (releases []Release) {
	goingBack := s.queue.goingBack()
	ofStayers := map[runstore.Mark]bool{}
	ofLeavers := map[runstore.Mark]bool{}
	for _, c := range s.clients.Seated() {
		needless, unawaited := ofStayers, event.Spans(nil)
		revoked := c.Client.Member.Revoked && c.Client.Mirror == nil
		retiring := c.Client.Member.Retiring && !revoked
		if retiring {
			needless, unawaited = ofLeavers, givenUp
		}
		release := Release{To: c}
		for _, mark := range s.held.Of(c.Client).Marks {
			if _, judged := needless[mark]; !judged {
				stamps, all := s.stampsOf(mark, unawaited, rejectionsSafe && retiring)
				all = all && !slices.ContainsFunc(s.examined[mark], func(id event.ID) bool { return goingBack[id] })
				needless[mark] = all && len(unsafe(stamps)) == 0
				if needless[mark] && slices.ContainsFunc(s.examined[mark], func(id event.ID) bool { return s.isTrace(mark, id, unawaited) }) {
					s.keepIndex(s.namesOnly[mark].run)
				}
			}
			if needless[mark] {
				release.Marks = append(release.Marks, mark)
			}
		}
		if (c.Fenced || revoked && c.Reported) && !c.Stalled && len(release.Marks) > 0 {
			releases = append(releases, release)
		}
	}
	return releases
}

// stampsOf is where the events of an excluded run are in the history, if it has been examined and they all are.
// It passes over those of which the run is only a trace, those that are in the mission's archive and, if told to, rejected ones.
func (s *Salvager) stampsOf(mark runstore.Mark, givenUp event.Spans, butRejected bool) (_ event.Spans, all bool) {
	var positions []event.Span
	for _, id := range s.examined[mark] {
		if s.isTrace(mark, id, givenUp) || slices.ContainsFunc(s.history.Ledger.Stamps(id), s.history.Roster.Archived().Has) {
			continue
		}
		stamps := s.history.Provable(id)
		if wrappers, wrapped := s.queue.wrappersOf(id); len(stamps) == 0 && wrapped && s.dockets[mark] {
			positions = append(positions, wrappers...)
			continue
		}
		if len(stamps) == 0 && butRejected && s.history.Roster.Rejected(id) {
			continue
		}
		if len(stamps) == 0 {
			return nil, false
		}
		positions = append(positions, stamps[0].Span())
	}
	return event.SpansOf(positions...), s.examined[mark] != nil
}

// VoidChanged follows a change in the void positions. Another server's revocation may allow more than the one that was
// known, so each client's claims are taken again. Its copies stop counting in any page where it holds void positions: its
// run there may reach past the last valid one, and then serves for none. Its next report says what is left.
func (s *Salvager) VoidChanged() {
	for _, h := range s.clients.All {
		s.history.ExtendOnClaim(h.Holdings.Index.Union(s.Reported(h)))
		pages := event.SpansOf(h.Holdings.Index.Intersect(s.history.Void).Pages()...)
		h.Holdings.Whole = h.Holdings.Whole.Minus(pages)
	}
}
