package server

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// maxInMemory is how many stamped entries stay in memory while a rebuild leaves no time to make their pages.
const maxInMemory = 100_000

const (
	// With more pages than this waiting to be decoded, it is the cores and not the channel that hold the rebuild up.
	manyUndecoded = 8
	// The backlog has one copy, so its pages give way to decoding for no longer than this.
	longestYield = 5 * time.Second
	// One core in this many makes them even so. Stamping has only one thread, and leaves a larger server some idle.
	coresToCompactEarly = 4
)

// compaction turns the small runs of finished pages into pages: compressed hard, once.
type compaction struct {
	uncompacted []event.Span // pages to look at
	compacting  []event.Span
	yielded     time.Duration // when pages first waited for the decoders alone, or zero
}

func isPage(it runstore.Item) bool { return it.Parts.Has(run.Whole | run.Paged) }

// loose is the stretches of a page that are held, and not as a page. Where the page is full of holes it leaves out
// those that came only in slices or as essential bodies, which would make thousands of runs out of one.
func (s *Server) loose(page event.Span) event.Spans {
	held, items := s.ledger.HeldIn(page), s.runStore.InPage(page)
	whole := runstore.Sum(items).Whole
	paged := runstore.Sum(slices.DeleteFunc(slices.Clone(items), func(it runstore.Item) bool { return !isPage(it) && !it.IsLarge() })).Whole
	return slices.DeleteFunc(slices.Clone(held), func(stretch event.Span) bool {
		return paged.Covers(stretch) || len(held) > fewSpans && !whole.Overlaps(stretch)
	})
}

// compactPages leaves other terms' pages until the rebuild is over, since more of them may be coming, and
// until its own term is durable: a page that outlived the term that sealed it could be checked by nobody.
func (s *Server) compactPages() {
	if len(s.uncompacted) == 0 {
		return
	}
	filling, _ := s.ledger.Filling()
	working := s.working() || s.stillFilling()
	// Its own pages hold the backlog, which has one copy. They wait only for a core: while the rest of the backlog is
	// stamped, if the server is busy, and briefly after that.
	coming := s.backlogComing() && !s.coreToSpare()
	if coming {
		s.yielded = 0
	}
	atOnce := s.cfg.Workers // syncs wait for these pages
	if working {
		atOnce = max(1, atOnce-1)
	}
	if coming || s.yieldsToDecoding() {
		s.ledger.Spill(maxInMemory)
		atOnce = s.cfg.Workers / coresToCompactEarly
		if atOnce == 0 {
			return
		}
	}
	// Phones lack the newest pages, and mostly have the older ones in some form.
	slices.SortStableFunc(s.uncompacted, func(a, b event.Span) int { return cmp.Compare(b.Term, a.Term) })
	s.uncompacted = slices.DeleteFunc(s.uncompacted, func(page event.Span) bool {
		if (working || !s.durable) && page.Term != s.term || s.ledger.Absorbing(page) || slices.Contains(s.compacting, page) {
			return false
		}
		if _, known := s.roster.ServerOf(page.Term); !known || page == filling {
			return true
		}
		stretches := s.loose(page)
		// The backlog's copies have to be compressed too, and it is the backlog that is exposed.
		crowding := page.Term != s.term && len(s.backlog) > 0 && len(s.compacting) >= max(1, s.cfg.Workers-1)
		if len(stretches) > 0 && (len(s.compacting) >= atOnce || crowding) {
			return false
		}
		if len(stretches) > 0 {
			s.compact(page, stretches)
		}
		return true
	})
}

// coreToSpare reports whether outboxes are all that is coming, as after a restart, and they are of an ordinary size.
// They then wait for the air. A backlog that is too large to stay in memory waits for the cores.
func (s *Server) coreToSpare() bool {
	writes := s.backlog.Len()
	for _, c := range s.outboxes {
		writes += c.outbox.owed
	}
	return writes <= maxInMemory && !s.planner.Busy() && !s.ledger.Behind()
}

// yieldsToDecoding reports whether making pages should wait. Each takes the time of decoding ten, which staff are waiting
// to read, and on a server that is short of cores the backlog is safe little sooner for going first.
func (s *Server) yieldsToDecoding() bool {
	if s.ledger.Queued() <= manyUndecoded {
		return false
	}
	s.yielded = cmp.Or(s.yielded, s.now.Mono)
	return s.now.Mono-s.yielded < longestYield
}

// compact reads each new page back, and checks every chain, before it takes the place of the small runs.
func (s *Server) compact(page event.Span, stretches event.Spans) {
	read, _ := s.ledger.Reader(page)
	signer := s.signer()
	inside := runstore.Sum(slices.DeleteFunc(slices.Clone(s.runStore.InPage(page)), func(it runstore.Item) bool {
		return !isPage(it) || it.Parts.Has(run.Apart)
	})).Whole
	s.compacting = append(s.compacting, page)
	s.later(func() func() {
		entries, err := read()
		// A large body that an earlier release put in a page may owe its safety to that page's shares, so it stays in.
		if slices.ContainsFunc(entries, func(e event.Entry) bool { return run.IsLarge(e) && inside.Has(e.Position) }) {
			signer.HoldsApart = false
		}
		var runs []run.Run
		for i := 0; i < len(stretches) && err == nil; i++ {
			for _, r := range signer.SealAll(ledger.Between(entries, stretches[i]), run.Page, codec.Best) {
				if r = r.Only(run.Whole); err == nil {
					runs, err = append(runs, r), r.CheckChains()
				}
			}
		}
		return func() {
			s.compacting = slices.DeleteFunc(s.compacting, func(p event.Span) bool { return p == page })
			if err != nil {
				s.noteDamage(page, err)
				return
			}
			for _, r := range runs {
				_, _ = s.keep(r) // it has its index
			}
		}
	})
}
