package directory

import (
	"bytes"
	"maps"
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// A Guide is the parts that a rebuilding server has taken from phones. It never changes, so any goroutine may read it.
// The zero value has none.
type Guide struct {
	volumes  []*volume
	covered  event.Spans // by the volumes
	snapshot Snapshot
	signers  []event.Term

	shortfalls []*Shortfall
}

// With is the guide with some more parts, which must be genuine. Any that cannot be decoded is left out.
func (g Guide) With(parts []Part) Guide {
	for _, p := range parts {
		switch {
		case p.Name.Kind == OfVolume:
			if v, err := openVolume(p); err == nil {
				g.volumes = append(slices.Clip(g.volumes), v)
				g.covered = g.covered.Union(p.Name.Span)
			}
		case p.Name.Kind.IsSection():
			if s, err := openSnapshot(p); err == nil {
				g.snapshot = g.snapshot.joined(*s)
			}
		}
		if !slices.Contains(g.signers, p.Name.Signer) {
			g.signers = append(slices.Clip(g.signers), p.Name.Signer)
		}
	}
	return g
}

// Join is the guide with the parts of another, which can have been decoded on another goroutine.
func (g Guide) Join(other Guide) Guide {
	g.volumes = slices.Concat(g.volumes, other.volumes)
	g.covered = g.covered.Union(other.covered)
	g.signers = slices.Concat(g.signers, other.signers)
	slices.Sort(g.signers)
	g.signers = slices.Compact(g.signers)
	if len(other.snapshot.Covers) > 0 {
		g.snapshot = g.snapshot.joined(other.snapshot)
	}
	return g
}

// Revoked reports whether any part was signed by a server that has been revoked.
func (g Guide) Revoked(signers Signers) bool {
	return slices.ContainsFunc(g.signers, func(term event.Term) bool { return revoked(signers, term) })
}

// Outlasting is the guide, with Revoked no longer true on account of the servers that are revoked now. It is for relics.
func (g Guide) Outlasting(signers Signers) Guide {
	g.signers = slices.DeleteFunc(slices.Clone(g.signers), func(term event.Term) bool { return revoked(signers, term) })
	return g
}

// Covered is the positions that the volumes speak for.
func (g Guide) Covered() event.Spans { return g.covered }

// Listed is those of the covered positions that may be a chart's.
func (g Guide) Listed(tag Tag) event.Spans {
	var pages []event.Span
	for _, v := range g.volumes {
		pages = append(pages, v.listed(tag)...)
	}
	return event.SpansOf(pages...)
}

// Fingerprints is those that the volumes list.
func (g Guide) Fingerprints() Fingerprints {
	all := Fingerprints{}
	for _, v := range g.volumes {
		maps.Copy(all, v.fingerprints)
	}
	return all
}

// Snapshot covers nothing if none has been taken.
func (g Guide) Snapshot() *Snapshot { return &g.snapshot }

// Entities is the snapshot's charts, in order.
func (s *Snapshot) Entities() []event.Entity {
	return slices.SortedFunc(maps.Keys(s.Charts), census.CompareEntities)
}

// Within is the entries at some positions, once each and in order.
func (s *Snapshot) Within(set event.Spans) (entries []event.Entry) {
	for _, chart := range s.Charts {
		if slices.ContainsFunc(chart.positions, set.Has) {
			entries = append(entries, slices.DeleteFunc(chart.Entries(), func(e event.Entry) bool { return !set.Has(e.Position) })...)
		}
	}
	slices.SortFunc(entries, byPosition)
	return slices.CompactFunc(entries, func(a, b event.Entry) bool { return a.Position == b.Position })
}

// HasAny reports whether it has an entry whose position passes a test.
func (s *Snapshot) HasAny(test func(event.Position) bool) bool {
	for _, chart := range s.Charts {
		if slices.ContainsFunc(chart.positions, test) {
			return true
		}
	}
	return false
}

// Lend adds to a chart's history the snapshot's entries that it lacks, among the positions that exist, and says how
// many. The history is from the known positions, and keeps its order.
//
// It fails if the snapshot does not have the chart, if the two disagree, or if position order may not be the order
// of history as far as the snapshot reaches. The chart must then wait for its pages.
func (s *Snapshot) Lend(entity event.Entity, history []event.Entry, known, exist event.Spans) (merged []event.Entry, lent int, ok bool) {
	if _, listed := s.Charts[entity]; !listed {
		return nil, 0, false
	}
	chart := s.Charts[entity].Entries()
	old, later := s.split(history)
	if !slices.IsSortedFunc(old, byPosition) || !s.agrees(chart, old, known) {
		return nil, 0, false
	}
	merged = make([]event.Entry, 0, len(chart)+len(history))
	for _, e := range event.Pointers(chart) {
		for ; len(old) > 0 && !e.Position.Before(old[0].Position); old = old[1:] {
			merged = append(merged, old[0])
		}
		last := len(merged) - 1
		switch found := last >= 0 && merged[last].Position == e.Position; {
		case !exist.Has(e.Position), found && merged[last].Body != nil:
			continue
		case found:
			merged[last].Body = e.Body
		default:
			merged = append(merged, *e)
		}
		lent++
	}
	merged = append(append(merged, old...), later...)
	return merged, lent, len(merged) == len(history) || s.inAuthorsOrder(merged, known) && inOrderOfEdges(merged)
}

// split cuts off the end of a history whose entries were stamped, and are listed, after all that the snapshot covers.
// Nothing is lent among those, so it does not matter if some of an outage's writes were stamped out of order.
func (s *Snapshot) split(history []event.Entry) (old, later []event.Entry) {
	n := len(history)
	for ; n > 0 && len(s.Covers) > 0; n-- {
		end, e := s.Covers[len(s.Covers)-1].Last(), &history[n-1]
		if !end.Before(e.Position) {
			break
		}
		if !end.Before(e.Listed().Position) {
			return history, nil
		}
	}
	return history[:n], history[n:]
}

// Agrees reports whether a chart's stamps, which are in order of position and from the known positions, bear out the
// snapshot: they have its entries, and no essential one that it left out.
func (s *Snapshot) Agrees(entity event.Entity, stamps []event.Entry, known event.Spans) bool {
	return s.agrees(s.Charts[entity].Entries(), stamps, known)
}

func (s *Snapshot) agrees(chart, stamps []event.Entry, known event.Spans) bool {
	var comparing comparer
	included := map[event.ID]bool{}
	for _, e := range chart {
		if len(stamps) > 0 {
			included[e.ID] = true
		}
		at, found := slices.BinarySearchFunc(stamps, e, byPosition)
		if found && !comparing.same(stamps[at], e) || !found && known.Has(e.Position) {
			return false
		}
	}
	return !slices.ContainsFunc(event.Pointers(stamps), func(e *event.Entry) bool {
		return e.Essential && s.Covers.Has(e.Position) && !included[e.ID]
	})
}

// Sieve drops from a chart's stamps those that Agrees makes no use of.
func (s *Snapshot) Sieve(entity event.Entity) event.Thinner {
	var kept []event.Entry
	return func(stamps []event.Entry) []event.Entry {
		for _, e := range stamps[len(kept):] {
			if s.Charts[entity].has(e.Position) || e.Essential && s.Covers.Has(e.Position) {
				e.Body = bytes.Clone(e.Body) // it lies in a larger buffer, which would stay in memory with it
				kept = append(kept, e)
			}
		}
		return append(stamps[:0], kept...)
	}
}

// A comparer keeps its memory from one comparison to the next.
type comparer struct{ held, lent []byte }

// same compares an entry, which may lack its body, with one of the snapshot's.
func (c *comparer) same(held, lent event.Entry) bool {
	if held.Body == nil {
		held.Body = lent.Body
	}
	c.held, c.lent = held.Append(c.held[:0]), lent.Append(c.lent[:0])
	return bytes.Equal(c.held, c.lent)
}

// inAuthorsOrder reports whether no entry from outside the known positions is followed by the same event, or by one
// that its phone wrote earlier. The links between a phone's boots are in pages that have not come, so across boots
// it needs a proof of the order, and the phone's clock must not gainsay it.
func (s *Snapshot) inAuthorsOrder(entries []event.Entry, known event.Spans) bool {
	seen := map[event.ID]bool{}
	earlier := map[event.PhoneID][]*event.Entry{} // the last of each boot
	for _, e := range event.Pointers(entries) {
		if seen[e.ID] {
			return false
		}
		seen[e.ID] = true
		if e.ID.Phone == 0 {
			continue // writes that no phone made have no order among themselves
		}
		for _, before := range earlier[e.ID.Phone] {
			sameBoot := before.ID.Boot == e.ID.Boot
			lent := !known.Has(before.Position) || !known.Has(e.Position)
			if sameBoot && before.ID.Counter > e.ID.Counter || !sameBoot && lent && (before.Time > e.Time || !s.follows(e, before)) {
				return false
			}
		}
		others := slices.DeleteFunc(earlier[e.ID.Phone], func(before *event.Entry) bool { return before.ID.Boot == e.ID.Boot })
		earlier[e.ID.Phone] = append(others, e)
	}
	return true
}

// inOrderOfEdges reports whether no entry is followed by one that it names, or by one written before that in the same
// boot. History lists those first, but a server learns of a lent entry's edges only when its page comes.
func inOrderOfEdges(entries []event.Entry) bool {
	lane := func(id event.ID) event.ID {
		if id.Phone == 0 {
			return id // writes that no phone made have no order among themselves
		}
		return id.OfBoot()
	}
	highestNamed := map[event.ID]uint32{}
	for _, e := range event.Pointers(entries) {
		if counter, named := highestNamed[lane(e.ID)]; named && e.ID.Counter <= counter {
			return false
		}
		for id := range e.Fields.Edges() {
			highestNamed[lane(id)] = max(highestNamed[lane(id)], id.Counter)
		}
	}
	return true
}

// follows reports whether an entry is known to have been written after one of its phone's that has an earlier position.
// Only a write whose first stamp was lost can fail to be, and a snapshot leaves out the charts that have such a one.
func (s *Snapshot) follows(e, before *event.Entry) bool {
	sawSince := func(seen event.Spans) bool { return len(seen) > 0 && !seen[len(seen)-1].Last().Before(before.Position) }
	return s.Covers.Has(e.Position) || e.FirstStamp() == e.Position && (sawSince(e.Seen.All) || sawSince(e.Seen.Essential))
}
