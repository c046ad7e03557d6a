package server

import (
	"slices"
	"sync"

	"lifeboat/internal/core/history"
	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// The most that is encoded on the server's own thread: about a millisecond of work.
const (
	quickEntries = 256
	quickBodies  = 32 << 10
)

// At a site of more phones than largeSite, hundreds of receipts a second would fill the thread, so it seals only the shortest.
const (
	largeSite           = 500
	quickEntriesIfLarge = 4
)

// A source makes runs, on any goroutine, and only once however many sessions they go to.
type source struct {
	runs  func() ([]run.Run, error)
	quick bool
}

type sourceKey struct {
	span  event.Span
	parts run.Parts
}

// sources remembers what has been sealed during one round of sending.
type sources map[sourceKey]source

// sealed is a source of fresh runs over a span of known entries within one page.
func (s *Server) sealed(made sources, span event.Span, parts run.Parts) source {
	key := sourceKey{span, parts}
	if src, ok := made[key]; ok {
		return src
	}
	read, quick := s.ledger.Reader(span)
	most := quickEntries
	if len(s.clients.All) > largeSite {
		most = quickEntriesIfLarge
	}
	if quick = quick && span.Len() <= most; quick {
		entries, _ := read() // they are in memory
		quick = bodyBytes(entries) <= quickBodies || parts == run.Naming && bodyBytes(entries) <= 16*quickBodies
	}
	signer, effort := s.signer(), codec.Best
	if s.hasty {
		effort = codec.Quick
	}
	made[key] = source{quick: quick, runs: sync.OnceValues(func() ([]run.Run, error) {
		entries, err := read()
		if err == nil && len(entries) != span.Len() {
			err = ledger.ErrStale
		}
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(entries, func(e event.Entry) bool { return e.Body == nil }) {
			parts = run.Index
		}
		return signer.SealAll(entries, parts, effort), nil
	})}
	return made[key]
}

func bodyBytes(entries []event.Entry) (n int) {
	for i := range entries {
		n += len(entries[i].Body)
	}
	return n
}

// stored is a source of one run as it is on disk.
func (s *Server) stored(it runstore.Item) source {
	st := s.runStore
	return source{runs: func() ([]run.Run, error) {
		r, err := st.Read(it)
		if err != nil {
			return nil, damagedItem{err, &it}
		}
		return []run.Run{r}, nil
	}}
}

// deliverStored sends runs as they are on disk. Small ones share a delivery, since each delivery costs a job and two turns.
func (s *Server) deliverStored(c *session, lane int, items []runstore.Item) {
	const deliveryBytes = 32 << 10
	var from []source
	bytes := 0
	for i, it := range items {
		from = append(from, s.stored(it))
		bytes += it.Size
		if i == len(items)-1 || bytes+items[i+1].Size > deliveryBytes {
			s.deliver(c, lane, runsDelivery(wire.Runs{}, from...))
			from = nil
			bytes = 0
		}
	}
}

// runsDelivery is a message like the given one, with the runs of some sources.
func runsDelivery(like wire.Runs, from ...source) delivery {
	quick := !slices.ContainsFunc(from, func(src source) bool { return !src.quick })
	return delivery{quick: quick, build: func() (wire.Message, error) {
		m := like
		for _, src := range from {
			runs, err := src.runs()
			if err != nil {
				return nil, err
			}
			m.Runs = append(m.Runs, runs...)
		}
		return &m, nil
	}}
}

// pieces cuts a set at page ends. Where a page's share is in many pieces it takes in the short gaps between them too,
// as far as those are within the limit for the page.
func pieces(set event.Spans, limit func(page event.Span) event.Spans) (out []event.Span) {
	for _, page := range set.Pages() {
		part := set.Within(page)
		if len(part) > history.FewSpans/4 {
			part = slices.DeleteFunc(limit(page).Intersect(bridged(part)), func(span event.Span) bool { return !set.Overlaps(span) })
		}
		out = append(out, part...)
	}
	return out
}

// bridged fills the gaps, in a set of one term, whose entries cost about as little to send as another seal would.
func bridged(set event.Spans) (out event.Spans) {
	const shortGap = 32
	for i, span := range set {
		if i > 0 && span.From-set[i-1].To <= shortGap {
			span.From = set[i-1].To
		}
		out = out.Extend(span)
	}
	return out
}

// SetHasty says whether to send uncompressed the runs that a page will replace. It is for a harness that plays days of
// history in minutes. It is not in Config, so that no setting can turn it on.
func (s *Server) SetHasty(on bool) {
	s.hasty = on
	clear(s.sections)
}
