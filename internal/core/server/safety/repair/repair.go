// Package repair decides what to do about a stored run that is damaged or cannot be read, and looks for such runs.
//
// There are three ways to mend a run, from the cheapest up. If the ledger still has its entries, it is made again from
// those. If the disk only failed to answer, the run is read again each second. Otherwise the server starts afresh from
// its store, finds the entries missing, and fetches them from the phones like any others.
//
// Its invariants:
//  1. A run that could not be read is suspended, and not deleted. The disk may recover, and that run may be the only copy.
//  2. The server does not go on holding an entry that it cannot store again. It reloads, so that the gap is reported.
//  3. Every stored run is read now and then (scrub.go), so that damage is found while other copies still exist.
//
// A Repairer changes the run store and the compactor's list. What the rest of the server must do, it returns as Needs.
package repair

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A Repairer looks after the runs of one History.
type Repairer struct {
	history   *history.History
	compactor *compaction.Compactor
	log       *Log

	forgery    bool // a run has proved forged as it was decoded
	scrubbedAt time.Duration
	scrubbing  bool // each scrub holds a page, and may take longer than the time between two
	scrubs     int
	rereadAt   time.Duration
	rereading  bool

	reports      int // how many lines the store's report of damage had at the last scrub
	suspectUntil time.Duration
}

// Needs is what a repair leaves for the rest of the server to do.
type Needs struct {
	Reload     bool        // the ledger has entries that the store cannot get back, so all must start afresh
	Survey     bool        // what there is to fetch has changed
	Quarantine bool        // a run that a revocation excludes has become readable
	Recommit   event.Spans // entries of the page that is being filled, which must be stored again
}

func (n *Needs) add(more Needs) {
	n.Reload = n.Reload || more.Reload
	n.Survey = n.Survey || more.Survey
	n.Quarantine = n.Quarantine || more.Quarantine
	if len(more.Recommit) > 0 {
		n.Recommit = n.Recommit.Union(more.Recommit)
	}
}

// New returns a Repairer that writes what it finds in a log.
func New(now time.Duration, h *history.History, compactor *compaction.Compactor, log *Log) *Repairer {
	return &Repairer{history: h, compactor: compactor, log: log, scrubbedAt: now}
}

// TakeFaults acts on what the ledger has found broken since the last call.
func (r *Repairer) TakeFaults() (needs Needs) {
	for _, fault := range r.history.Ledger.Faults() {
		switch {
		case fault.Shrank:
			needs.Reload = true
		case errors.Is(fault.Err, run.ErrForged):
			// It never got into the ledger, so it need only be fetched elsewhere.
			needs.Survey = true
			r.forgery = true
			if r.history.Runs.Remove(fault.Item) {
				r.log.Note(fault.Item.Span, fault.Err)
			}
		default:
			needs.add(r.Discard(fault.Item, fault.Err))
		}
	}
	return needs
}

// FoundForgery reports whether any fetched run has proved forged. A slice can be checked only as it is decoded, when it
// is no longer known who sent it.
func (r *Repairer) FoundForgery() bool { return r.forgery }

// Discard sets aside a stored run that cannot be read, and chooses how it is mended.
func (r *Repairer) Discard(it runstore.Item, err error) Needs {
	if !r.history.Runs.SetAside(it, err) {
		return Needs{} // a better run has replaced it
	}
	r.log.Note(it.Span, err)
	page := it.Span.Page()
	held := r.history.Ledger.HeldIn(page)
	switch {
	case !held.Covers(it.Span) || len(held) > history.FewSpans:
		return Needs{Reload: true}
	case errors.Is(err, store.ErrUnreadable):
		// A new run might not be readable either, so making one waits for the next reread.
		r.compactor.Skip(page)
		return Needs{}
	}
	return r.remake(it)
}

// remake has a run stored again from the ledger, as far as that holds it.
func (r *Repairer) remake(it runstore.Item) Needs {
	page := it.Span.Page()
	if page == r.history.Filling() {
		return Needs{Recommit: event.Spans{it.Span}}
	}
	r.compactor.Consider(page)
	return Needs{}
}

// CheckParts reads the stored parts that a fetched run could not be joined with. If they have rotted and stayed, every
// holder would be asked for the rest alone, and be taken to have failed.
func (r *Repairer) CheckParts(fetched run.Run) (needs Needs) {
	runs := r.history.Runs
	for _, it := range slices.Clone(runs.InPage(fetched.Seal.Span().Page())) {
		if it.Seal != fetched.Seal.ID() {
			continue
		}
		if _, err := runs.Read(it); err != nil {
			needs.add(r.Discard(it, err))
		}
	}
	return needs
}
