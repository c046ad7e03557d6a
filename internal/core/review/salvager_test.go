package review

import (
	"math/rand/v2"
	"testing"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/history/historytest"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

// replace has a new server revoke the site's, knowing of only so many of its entries.
func replace(t *testing.T, h *historytest.Fixture, known uint32) {
	revocation := &roster.Revocation{
		Key: h.Site.Identity.Server.Cert.Key, Positions: event.Spans{{Term: h.Roster.Highest(), From: 1, To: known}}, Roster: h.Roster.Vector(),
	}
	revocation.Sign(h.Site.Kit.Root())
	identity, err := h.Site.Kit.NewIdentity(rand.NewChaCha8([32]byte{2}))
	storetest.Must(t, err)
	h.Site.Identity = identity
	h.Site.OpenTerm()
	h.Site.Change(roster.Change{RevokeServer: revocation})
	h.ApplyRevocations()
	h.Ledger.OpenTerm(h.Roster.Highest())
}

func TestAnExcludedRunIsSplitBetweenTheHistoryAndReview(t *testing.T) {
	h := historytest.New(t, "ann")
	excluded := h.Seal(h.Stamp(10), run.Whole)
	replace(t, h, 6)
	table := clients.NewTable(h.Roster, false)
	ann := table.Phone(h.Roster.Members()[0])
	ann.Session = &clients.Session{Client: ann}
	ann.Ready = true
	queue := OpenQueue(h.History, h.Store)
	s := NewSalvager(h.History, table, queue)
	s.NoteReport(ann, wire.Excluded{Marks: []runstore.Mark{runstore.MarkOf(excluded)}})

	_, ask := s.Next()
	if ask == nil {
		t.Fatal("the phone is not asked for its excluded run")
	}
	gathered := s.Gather(ann, ask, &wire.Runs{Runs: []run.Run{excluded}})()
	opened := s.Open(gathered)()
	for _, r := range s.Runs(opened) {
		for _, resealed := range s.Reseal(r, h.Signer()) {
			h.Hold(resealed)
		}
		s.Examine(r)
	}
	s.Finish(opened)
	if held := h.Ledger.CountHeld(h.Extent); held != 6 || len(queue.IDs()) != 4 || s.Busy() {
		t.Errorf("%d entries are in the history and %d in review; busy: %v", held, len(queue.IDs()), s.Busy())
	}
}
