package repair

import (
	"slices"
	"time"

	"lifeboat/internal/format/runstore"
)

// RereadEvery is how long a disk that has failed a read is left before the next try.
const RereadEvery = time.Second

// Reread is the result of trying the suspended runs again.
type Reread struct {
	tried    []runstore.Item
	Readable []runstore.Item
}

// Reread returns a job that tries the suspended runs again, or nil if none is due. It is a job because a failing disk is
// slow to answer. The caller passes each run that proves readable to Reinstate, and then the result to FinishReread.
func (r *Repairer) Reread(now time.Duration) func() Reread {
	if r.rereading || now-r.rereadAt < RereadEvery {
		return nil
	}
	r.rereadAt = now
	runs := r.history.Runs
	suspended := runs.Suspended()
	if len(suspended) == 0 {
		return nil
	}
	r.rereading = true
	return func() Reread { return Reread{tried: suspended, Readable: runs.Readable(suspended)} }
}

// Reinstate puts a suspended run back in the history.
func (r *Repairer) Reinstate(it runstore.Item) Needs {
	h := r.history
	if !h.Runs.Reinstate(it) {
		return Needs{}
	}
	if h.Excludes(it) {
		return Needs{Quarantine: true}
	}
	page := it.Span.Page()
	if page == h.Filling() {
		return Needs{} // the ledger has that page in memory
	}
	h.Ledger.Absorb(it)
	r.compactor.Consider(page)
	return Needs{Survey: true}
}

// FinishReread has the runs that still fail stored again, as far as the ledger has their entries.
func (r *Repairer) FinishReread(result Reread) (needs Needs) {
	r.rereading = false
	for _, it := range r.history.Runs.Suspended() {
		if slices.Contains(result.tried, it) {
			needs.add(r.remake(it))
		}
	}
	return needs
}
