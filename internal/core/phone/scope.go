package phone

import (
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A Scope says whether an entry makes e.Entities[entity] one whose chart the phone keeps from now on.
type Scope func(e *event.Entry, entity int, author, self roster.Member) bool

// Touched is the Scope of the entities that the phone has written to.
func Touched(e *event.Entry, _ int, _, self roster.Member) bool { return e.ID.Phone == self.Phone }

const (
	chartsPrefix = "pc"
	chartsShare  = 16 // the list of kept charts may take one part in this many of the budget
)

// charts is the entities whose charts a phone with a scope keeps, by a hash of their names.
type charts struct {
	store   store.Store
	since   map[uint64]event.Position // every entry of the entity from here on survives a cut
	batches []adoption
	bytes   int64
}

// An adoption is the entities that one page brought into scope.
type adoption struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Page   event.Position
	New    []uint64 // their chains for the term start in this page
	Old    []uint64
}

func (a adoption) key() string {
	return string(binary.BigEndian.AppendUint64([]byte(chartsPrefix), a.Number))
}

func (a adoption) size() int64 { return int64(9*(len(a.New)+len(a.Old)) + 100) }

func hashOf(e event.Entity) uint64 {
	h := fnv.New64a()
	h.Write([]byte(e.Type + "\x00" + e.Key))
	return h.Sum64()
}

func openCharts(st store.Store) *charts {
	c := &charts{store: st, since: map[uint64]event.Position{}}
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		var a adoption
		if strings.HasPrefix(key, chartsPrefix) && pack.Load(st, key, &a) == nil {
			c.note(a)
		}
	}
	return c
}

func (c *charts) note(a adoption) {
	for _, h := range a.New {
		c.since[h] = event.Position{Term: a.Page.Term, Seq: 1}
	}
	for _, h := range a.Old {
		c.since[h] = a.Page
	}
	c.batches = append(c.batches, a)
	c.bytes += a.size()
}

func (c *charts) keeps(e event.Entity) bool {
	_, ok := c.since[hashOf(e)]
	return ok
}

// adopt stores a batch, and forgets the oldest ones that no longer fit.
func (c *charts) adopt(a adoption, limit int64) {
	if n := len(c.batches); n > 0 {
		a.Number = c.batches[n-1].Number + 1
	}
	c.store.Put(a.key(), pack.Record(a))
	for c.note(a); c.bytes > limit && len(c.batches) > 1; c.batches = c.batches[1:] {
		old := c.batches[0]
		for _, h := range slices.Concat(old.New, old.Old) {
			delete(c.since, h)
		}
		c.store.Delete(old.key())
		c.bytes -= old.size()
	}
}

// applyScope learns from a whole page which charts are the phone's, and cuts the page down to them unless it is
// in custody. It returns the parts that are left.
func (p *Phone) applyScope(it runstore.Item) run.Parts {
	r, err := p.read(it)
	if err != nil {
		return 0
	}
	page, err := p.shortcuts.unfold(r)
	if err != nil {
		return it.Parts
	}
	p.learn(page.Entries)
	switch {
	case p.onDuty(it):
		return it.Parts
	case it.Time < p.shortcuts.AgedBefore:
		r = r.Only(run.Index)
	default:
		r = page.Cut(p.charts.keeps, p.outbox.next.Phone)
	}
	p.runStore.Shrink(it, r)
	return r.Parts()
}

func (p *Phone) learn(entries []event.Entry) {
	a := adoption{Page: entries[0].Position}
	self := p.self()
	// Pages can arrive out of order, and one that was cut before now may lack these charts.
	var cutTo event.Position
	for _, it := range p.runStore.Items() {
		if it.Parts.Has(run.Sliced) {
			cutTo = it.Span.Last()
		}
	}
	inOrder := cutTo.Before(a.Page)
	if !inOrder {
		a.Page = event.Position{Term: cutTo.Term, Seq: cutTo.Seq + 1}
	}
	adopted := map[event.Entity]bool{}
	for i := range entries {
		e := &entries[i]
		author := p.roster.Author(e.ID.Phone)
		for j, entity := range e.Entities {
			if adopted[entity] || !p.cfg.Scope(e, j, author, self) {
				continue
			}
			adopted[entity] = true
			if p.charts.keeps(entity) {
				continue
			}
			if e.Counts[j] == 1 && inOrder {
				a.New = append(a.New, hashOf(entity))
			} else {
				a.Old = append(a.Old, hashOf(entity))
			}
		}
	}
	if len(a.New)+len(a.Old) > 0 {
		p.charts.adopt(a, p.cfg.Budget/chartsShare)
	}
}
