package repair

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/storage/store"
)

func TestTheScrubFindsALostRunAndHasItMadeAgain(t *testing.T) {
	h := historytest.New(t, "ann")
	compactor := compaction.New(h.History, 1)
	var log Log
	r := New(0, h.History, compactor, &log)
	it := h.Hold(h.Seal(h.Stamp(10), run.Whole))
	h.Store.Delete(it.Key)

	needs := r.FinishScrub(r.Scrub(scrubEvery)())
	if needs.Reload || !compactor.IsPending(it.Span.Page()) || h.Runs.Len() != 0 || len(log.Lines()) != 1 {
		t.Errorf("needs %+v, %d runs, log %q", needs, h.Runs.Len(), log.Lines())
	}
}

func TestAnUnreadableRunIsKeptAndComesBack(t *testing.T) {
	h := historytest.New(t, "ann")
	r := New(0, h.History, compaction.New(h.History, 1), &Log{})
	it := h.Hold(h.Seal(h.Stamp(10), run.Whole))
	r.Discard(it, store.ErrUnreadable)

	result := r.Reread(time.Minute)()
	if h.Runs.Len() != 0 || len(result.Readable) != 1 {
		t.Fatalf("%d runs are in use, and %d are readable again", h.Runs.Len(), len(result.Readable))
	}
	if needs := r.Reinstate(it); !needs.Survey || h.Runs.Len() != 1 {
		t.Errorf("needs %+v, %d runs", needs, h.Runs.Len())
	}
}

func TestLosingARunThatTheLedgerLacksNeedsAReload(t *testing.T) {
	h := historytest.New(t, "ann")
	r := New(0, h.History, compaction.New(h.History, 1), &Log{})
	it := h.Hold(h.Seal(h.Stamp(10), run.Whole).Only(run.Index))
	if needs := r.Discard(it, store.ErrDamaged); !needs.Reload {
		t.Errorf("needs %+v", needs)
	}
}

type reportingDamage struct{ store.Store }

func (reportingDamage) Damage() []string { return []string{"a record is damaged"} }

func TestARunThatTheStoreDropsDoesNotWaitForItsTurn(t *testing.T) {
	h := historytest.New(t, "ann")
	first := h.Hold(h.Seal(h.Stamp(256), run.Whole))
	h.Hold(h.Seal(h.Stamp(256), run.Whole))
	h.Runs = runstore.Open(reportingDamage{h.Store})
	compactor := compaction.New(h.History, 1)
	r := New(0, h.History, compactor, &Log{})
	h.Store.Delete(first.Key)

	if r.FinishScrub(r.Scrub(scrubEvery)()); h.Runs.Len() != 1 || !compactor.IsPending(first.Span.Page()) {
		t.Error("the first scrub did not find it")
	}
}

func TestScrubsDoNotPileUpBehindASlowOne(t *testing.T) {
	h := historytest.New(t, "ann")
	r := New(0, h.History, compaction.New(h.History, 1), &Log{})
	h.Hold(h.Seal(h.Stamp(10), run.Whole))
	slow := r.Scrub(scrubEvery)
	if r.Scrub(time.Minute) != nil {
		t.Error("a second began beside the first")
	}
	if r.FinishScrub(slow()); r.Scrub(time.Minute) == nil {
		t.Error("none follows it")
	}
}
