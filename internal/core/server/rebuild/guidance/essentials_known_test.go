package guidance_test

import (
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/rebuild/guidance"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

// The board and the stock come early only from a snapshot.
func TestASnapshotIsTakenThoughTheEssentialsCameFirst(t *testing.T) {
	f := historytest.New(t, "amal")
	first := f.Stamp(1)[0]
	pageLen := first.Position.Page().Len()
	entries := append([]event.Entry{first}, f.Stamp(directory.VolumePages*pageLen-1)...)
	past := event.Spans{{Term: first.Position.Term, From: 1, To: uint32(len(entries))}}
	f.Extend(past)
	isAsked := func() bool {
		phone, offers := &clients.Client{}, &guidance.Offers{}
		phone.Ready = true
		offers.Heard(phone, directory.Holding{Snapshot: past, Sections: 1})
		consultant := guidance.NewConsultant(f.History, offers, troveOf(f.History, f.Store))
		consultant.Due(guidance.Survey{Fetching: true})
		from, _ := consultant.Seek([]*clients.Client{phone}, directory.Holding{})
		return from != nil
	}
	if !isAsked() {
		t.Fatal("no snapshot is asked for, even with nothing back")
	}
	for page := range slices.Chunk(entries, pageLen) {
		f.Hold(f.Seal(page, run.Page).Only(run.Index | run.Essential))
	}
	if held := f.Ledger.CountHeld(past); held != 0 {
		t.Fatalf("%d notes are held", held)
	}
	knownbug.Expect(t, "N4601", isAsked(), "no snapshot is asked for, so the board waits for all %d notes", len(entries))
}
