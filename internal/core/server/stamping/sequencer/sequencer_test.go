package sequencer

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

func session() *clients.Session {
	return &clients.Session{Client: &clients.Client{Member: roster.Member{Line: 1, Phone: 1}}, Fenced: true}
}

func TestAWriteIsStampedOnceAndOnlyForItsAuthor(t *testing.T) {
	h := historytest.New(t, "ann")
	h.Ledger.OpenTerm(h.Roster.Highest())
	q := New(sitetime.NewClock(clock.Now{Wall: 1.8e12}, 0), h.History, nil)
	own := h.Site.Write(0, "a note")
	forged := own
	forged.ID.Phone++
	b := &Batch{From: session(), Events: []event.Event{forged, own}, Faults: make([]error, 2)}
	b.From.Client.Member.Phone = own.ID.Phone

	first := q.StampBatch(b, 0)
	if committed := q.Commit(h.Signer()); committed.Len() != 1 || !slices.Equal(first.Fresh, committed) || len(first.Refused) != 1 {
		t.Fatalf("%v was committed of %+v", committed, first)
	}
	if again := q.StampBatch(b, 0); !slices.Equal(again.Placed, first.Placed) || len(again.Fresh) > 0 {
		t.Errorf("sent again, it is %+v", again)
	}
}

func TestASessionLetsGoOfWhatHasBeenStamped(t *testing.T) {
	var in Intake
	c := session()
	storetest.Must(t, in.Add(c, &wire.Submit{}, false))
	taken := weak.Make(in.Next(c))
	runtime.GC()
	if taken.Value() != nil || in.Holds(c) {
		t.Error("the session keeps its last batch alive")
	}
	runtime.KeepAlive(c)
}

// A host runs jobs in the order that it is given them, so each outbox that it has delays the next live receipt.
func TestAStormOfOutboxesIsUnpackedAFewAtATime(t *testing.T) {
	const outboxes, workers = 50, 2
	var in Intake
	for range outboxes {
		storetest.Must(t, in.Add(session(), &wire.Submit{Bodies: make([]byte, 2*quickBatchBytes)}, true))
	}
	done := 0
	for jobs := in.Jobs(workers); len(jobs) > 0; jobs = append(jobs[1:], in.Jobs(workers)...) {
		if len(jobs) > workers {
			t.Fatalf("the host has %d jobs for %d workers", len(jobs), workers)
		}
		in.Unpacked(jobs[0]())
		done++
	}
	if done != outboxes {
		t.Errorf("%d of %d outboxes were unpacked", done, outboxes)
	}
}
