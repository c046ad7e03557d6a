package review

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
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

func TestVoidSharesThatAnAnswerLeftOutAreAskedForAgain(t *testing.T) {
	h := historytest.New(t, "ann")
	entries := h.Stamp(10)
	replace(t, h, 6)
	table := clients.NewTable(h.Roster, false)
	ann := table.Phone(h.Roster.Members()[0])
	ann.Session = &clients.Session{Client: ann}
	ann.Ready = true
	given, leftOut := entries[7].Position.Span(), entries[9].Position.Span()
	ann.Shares = share.Holdings{{Layer: share.Large, Count: 1, Spans: event.Spans{given, leftOut}}}
	s := NewSalvager(h.History, table, OpenQueue(h.History, h.Store))

	_, ask := s.Next()
	answer := &wire.Symbols{Shares: []share.Share{{Block: share.Block{Span: given, Layer: share.Large}, Width: 1, Symbols: []byte{1}}}}
	s.Finish(s.Open(s.Gather(ann, ask, answer)())())
	if _, ask = s.Next(); ask != nil {
		t.Fatal("the phone is asked again at once")
	}
	s.Due(askAgainEvery)
	if _, ask = s.Next(); ask == nil || !slices.Equal(ask.spans, event.Spans{leftOut}) {
		t.Errorf("later it is asked for %+v", ask)
	}
}
