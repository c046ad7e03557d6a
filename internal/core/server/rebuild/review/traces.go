package review

import (
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/held"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A trace is what is left of void entries that cannot be reviewed: too few symbols, or an index with no body. No archive
// can have it. So at a mission's close it goes on this server's disk, where a late phone can still complete it, and its
// phone may erase itself. So does a retiring phone's index, if a write-off tells every later server of the loss.

const tracePrefix = "sv"

// A leftShare is a phone's share, as it is stored.
type leftShare struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Share share.Share
}

func traceKey(given share.Held) string {
	block := given.Share.Block
	return tracePrefix + string(pack.Encode([]any{block.Span, block.Seal, block.Layer, given.Phone, given.Share.Count()}))
}

// loadTraces takes the shares that phones have left. One that cannot be read is tried again at the next start.
func (s *Salvager) loadTraces() {
	s.left = map[string]event.Span{}
	for _, key := range slices.Sorted(maps.Keys(s.queue.store.List())) {
		var left leftShare
		if strings.HasPrefix(key, tracePrefix) && pack.Load(s.queue.store, key, &left) == nil && left.Share.Valid() {
			s.coded.add(left.Phone, left.Share, left.Share.Proved(left.Phone, roster.EverSealed{Roster: s.history.Roster}))
			s.left[key] = left.Share.Block.Span
		}
	}
}

// KeepShares stores those of a phone's shares of one holding that reach into void positions, and have been tried with all
// the others. It returns their positions, but for any whose events are in review, or have yet to be salvaged.
func (s *Salvager) KeepShares(h *clients.Client, holding share.Holding) event.Spans {
	x := s.held.Of(h)
	if s.examining || x.session != h.Session {
		return nil
	}
	tried := x.coded[holding.Layer].Intersect(holding.Spans)
	var kept, awaited []event.Span
	for _, block := range slices.SortedFunc(maps.Keys(s.coded.symbols), share.Block.Compare) {
		if block.Layer != holding.Layer || !tried.Overlaps(block.Span) || !s.history.Void.Overlaps(block.Span) {
			continue
		}
		for _, given := range slices.Concat(s.coded.symbols[block].Proved, s.coded.symbols[block].Doubted) {
			if given.Phone == h.Member.Phone && given.Share.Count() >= min(holding.Count, share.Half) {
				s.keepShare(given)
				kept = append(kept, block.Span)
			}
		}
	}
	for at, id := range s.unsalvaged {
		if s.hasBody(id) {
			awaited = append(awaited, at.Span())
		}
	}
	return event.SpansOf(kept...).Intersect(holding.Spans).Minus(event.SpansOf(awaited...))
}

func (s *Salvager) keepShare(given share.Held) {
	if key := traceKey(given); !s.left[key].Valid() {
		s.queue.store.Put(key, pack.Record(leftShare{Phone: given.Phone, Share: given.Share}))
		s.left[key] = given.Share.Block.Span
	}
}

// keepIndex stores an excluded run that a phone is about to drop. One that cannot be verified is not stored, since a
// server believes all that is on its own disk. Its positions are written off, and so stay listed.
func (s *Salvager) keepIndex(r run.Run) {
	if s.history.Excludes(runstore.ItemOf(r)) {
		s.history.Runs.AddWithheld(r)
	}
}

// hasBody reports whether an event is in the history, or held for review.
func (s *Salvager) hasBody(id event.ID) bool {
	_, inReview := s.queue.sizes[held.Key(id)]
	return inReview || s.history.HasEvent(id)
}

// A naming is an excluded run, and where it has events with no bodies.
type naming struct {
	run run.Run
	at  map[event.ID]event.Position
}

// noteNamesOnly keeps in memory an examined run that lacks some bodies.
func (s *Salvager) noteNamesOnly(r OpenRun) {
	named := map[event.ID]event.Position{}
	for i := range r.entries {
		if r.entries[i].Body == nil {
			named[r.entries[i].ID] = r.entries[i].Position
		}
	}
	if len(named) > 0 {
		s.namesOnly[runstore.MarkOf(r.run)] = naming{run: r.run, at: named}
	}
}

// isTrace reports whether an excluded run only names an event whose body nobody has shown, and nobody waits for any
// more: the mission is closed, or one of the event's stamps is among some that are given up.
func (s *Salvager) isTrace(mark runstore.Mark, id event.ID, givenUp event.Spans) bool {
	at, named := s.namesOnly[mark].at[id]
	if !named || s.hasBody(id) {
		return false
	}
	return s.history.Roster.Closed() || givenUp.Has(at) || slices.ContainsFunc(s.history.Provable(id), givenUp.Has)
}
