package recovery

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/incare"
	"lifeboat/internal/core/server/rebuild/planner"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

type noHints struct{}

func (noHints) Awaited(event.Span) run.Parts { return 0 }
func (noHints) Recent() int64                { return 0 }
func (noHints) Spared() event.Spans          { return nil }
func (noHints) Unlisted() event.Spans        { return nil }

type allFree struct{}

func (allFree) Free(*planner.Holder) bool      { return true }
func (allFree) Streaming(*planner.Holder) bool { return false }

func TestWhatAPhoneReportsIsFetchedAndOnlyASealedAnswerIsKept(t *testing.T) {
	h := historytest.New(t, "ann")
	table := clients.NewTable(h.Roster, false)
	f := NewFetcher(Config{History: h.History, Clients: table, Pile: share.OpenPile(h.Store), Hints: noHints{}, Pictures: incare.New(h.Ledger), PageSize: 256, Workers: 1})
	sealed := h.Seal(h.Stamp(20), run.Whole)
	span := sealed.Seal.Span()
	ann := table.Phone(h.Roster.Members()[0])
	ann.Ready = true
	ann.Holdings = ann.Holdings.With(span, run.Whole)
	h.Extend(event.Spans{span})

	f.Survey(time.Second)
	piece, ok := f.Planner.Next(true, allFree{})
	if !ok || !piece.Spans.Covers(span) {
		t.Fatalf("%v is asked for, not %v", piece.Spans, span)
	}
	forged := sealed
	forged.Seal.Signature[0]++
	believed := f.Believed(piece, []run.Run{forged, sealed})
	if len(believed) != 1 {
		t.Fatalf("%d runs are believed", len(believed))
	}
	if _, err := f.Keep(believed[0]); err != nil {
		t.Fatal(err)
	}
	f.Planner.Done(piece, planner.Delivered)
	h.Decode()
	f.Survey(2 * time.Second)
	if missing, _ := h.Missing(); missing > 0 || f.Busy() {
		t.Errorf("%d entries are missing, or there is more to fetch", missing)
	}
}

func TestAHoleIsFilledOnlyByTheEventThatItsIndexNames(t *testing.T) {
	h := historytest.New(t, "ann")
	entries := h.Stamp(2)
	h.Hold(h.Seal(entries, run.Whole).Only(run.Index))
	f := NewFiller(h.History)
	altered := entries[1].Event
	altered.Kind = "allergy"
	f.Offer(entries[0].Position, nil, entries[0].Event)
	f.Offer(entries[1].Position, nil, altered)

	result := f.Fill(time.Second, false, h.Signer())()
	refusals := f.Finish(time.Second, result)
	for _, r := range result.Runs {
		h.Hold(r)
	}
	if !h.HasEvent(entries[0].ID) || h.HasEvent(entries[1].ID) || len(refusals) != 1 {
		t.Errorf("%v is held, and %d copies are refused", h.Ledger.Held(h.Extent), len(refusals))
	}
}
