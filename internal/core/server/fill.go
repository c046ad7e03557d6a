package server

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/repair"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// filling puts bodies back where an index names them, from a resend or a second stamp.
type filling struct {
	fills     map[event.Span]fillOffers // by page; none is empty
	fillsDue  bool                      // second stamps must be looked over
	fillBusy  bool
	fillRetry time.Duration // a read has failed, and nothing is filled before then
	refuted   map[event.Position]bool
}

type fillOffers map[event.Position]fillOffer

type fillOffer struct {
	from *session // nil unless a phone sent it again
	copy func() (event.Event, error)
}

func (s *Server) offerFill(at event.Position, from *session, copy func() (event.Event, error)) {
	if s.fills == nil {
		s.fills = map[event.Span]fillOffers{}
	}
	if s.fills[at.Page()] == nil {
		s.fills[at.Page()] = fillOffers{}
	}
	s.fills[at.Page()][at] = fillOffer{from: from, copy: copy}
}

func (s *Server) stillFilling() bool {
	return s.fillsDue || s.fillBusy || len(s.fills) > 0 || s.excludedComing()
}

// fill works on one page at a time.
func (s *Server) fill() {
	s.ledger.ExpectSlices(s.planner.Busy())
	if s.fillBusy || s.now.Mono < s.fillRetry {
		return
	}
	s.offerSecondStamps()
	for _, page := range slices.Backward(slices.SortedFunc(maps.Keys(s.fills), event.CompareSpans)) {
		if s.ledger.Absorbing(page) {
			continue
		}
		if s.dropOffers(page, s.ledger.Holds); s.fills[page] != nil {
			s.fillPage(page)
			return
		}
	}
}

// offerSecondStamps looks for holes whose events are held at another position, once nothing else is coming.
func (s *Server) offerSecondStamps() {
	if !s.fillsDue || len(s.fills) > 0 || s.planner.Busy() || s.ledger.Behind() {
		return
	}
	s.fillsDue = false
	readers := map[event.Span]func() ([]event.Entry, error){}
	for _, id := range s.ledger.StampedTwice() {
		stamps := s.ledger.Stamps(id)
		i := slices.IndexFunc(stamps, s.ledger.Holds)
		for _, hole := range stamps {
			if i < 0 || s.ledger.Holds(hole) || s.refuted[hole] {
				continue
			}
			page := stamps[i].Page()
			if readers[page] == nil {
				readers[page], _ = s.ledger.Reader(page)
			}
			read := readers[page]
			s.offerFill(hole, nil, func() (event.Event, error) {
				entries, err := read()
				if err != nil {
					return event.Event{}, err
				}
				return ledger.Between(entries, stamps[i].Span())[0].Event, nil
			})
		}
	}
}

func (s *Server) fillPage(page event.Span) {
	offers := maps.Clone(s.fills[page])
	read, _ := s.ledger.Reader(page)
	sealedHeads := slices.DeleteFunc(slices.Clone(s.runStore.InPage(page)), func(it runstore.Item) bool { return !it.Parts.Has(run.Authors) })
	signer, st := s.sealer.Signer(), s.runStore
	s.fillBusy = true
	s.later(func() func() {
		entries, err := read()
		var runs []run.Run
		var wrong []event.Entry
		if err == nil {
			entries = slices.Clone(entries)
			var filled event.Spans
			filled, wrong, err = applyFills(entries, offers, sealedHeads, st)
			for _, span := range filled {
				runs = append(runs, signer.SealAll(ledger.Between(entries, span), run.Whole, codec.Quick)...)
			}
		}
		return func() { s.filled(page, offers, runs, wrong, err) }
	})
}

// applyFills gives entries the offered bodies. It refuses a copy that differs from the index, and an author's batch
// that differs from its sealed head.
func applyFills(entries []event.Entry, offers fillOffers, sealedHeads []runstore.Item, st *runstore.Store) (filled event.Spans, wrong []event.Entry, err error) {
	refuted := map[event.Position]bool{}
	for i := range entries {
		e := &entries[i]
		if offer, ok := offers[e.Position]; ok && e.Body == nil {
			if copied, err := offer.copy(); err == nil {
				e.Body, refuted[e.Position] = copied.Body, !sameHeader(e.Event, copied)
			}
		}
	}
	for _, it := range sealedHeads {
		r, err := st.Read(it)
		if errors.Is(err, store.ErrUnreadable) {
			return nil, nil, err // it may refute an offer
		}
		if err == nil && len(ledger.Between(entries, it.Span)) == it.Span.Len() {
			for _, at := range r.Refutes(ledger.Between(entries, it.Span)) {
				refuted[at] = true
			}
		}
	}
	for _, e := range entries {
		if _, offered := offers[e.Position]; offered && refuted[e.Position] {
			wrong = append(wrong, e)
		} else if offered && e.Body != nil {
			filled = filled.Extend(e.Position.Span())
		}
	}
	return filled, wrong, nil
}

func sameHeader(named, copied event.Event) bool {
	if named.Body, copied.Body = nil, nil; named.ID.Phone == 0 {
		copied.Time = named.Time // such a write is timed by whichever server took it
	}
	return bytes.Equal(named.Append(nil), copied.Append(nil))
}

func (s *Server) filled(page event.Span, offers fillOffers, runs []run.Run, wrong []event.Entry, err error) {
	if s.fillBusy = false; err != nil {
		s.ledger.Tick(s.now.Mono) // starts the decoded page's repair, which the next try waits for
		s.fillRetry = s.now.Mono + repair.RereadEvery
		return
	}
	for _, r := range runs {
		_, _ = s.keep(r) // it has its index
	}
	for _, e := range wrong {
		if s.refuted == nil {
			s.refuted = map[event.Position]bool{}
		}
		s.refuted[e.Position] = true
		if c := offers[e.Position].from; c != nil && c.Fenced {
			s.receipts.Withdraw(c, e.Position)
			s.send(c, &wire.SetAside{Boot: e.ID.Boot, Counter: e.ID.Counter, Reason: "it differs from the event that was stamped under its id"})
		}
	}
	s.dropOffers(page, func(at event.Position) bool {
		_, tried := offers[at]
		return tried
	})
}

func (s *Server) dropOffers(page event.Span, test func(event.Position) bool) {
	maps.DeleteFunc(s.fills[page], func(at event.Position, _ fillOffer) bool { return test(at) })
	if len(s.fills[page]) == 0 {
		delete(s.fills, page)
	}
}
