package guidance_test

import (
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/rebuild/guidance"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

func TestARebuildWaitsForASlowPhonesVoidSnapshot(t *testing.T) {
	f := historytest.New(t, "amal")
	revoked := event.NewTerm(9, 7).WithPageSize(64)
	f.Void = event.Spans{{Term: revoked, From: 1, To: 64}}
	offers, phones := &guidance.Offers{}, []*clients.Client{{}}
	phones[0].Ready = true
	offers.Heard(phones[0], directory.Holding{Snapshot: f.Void, Sections: 1, Signer: revoked})
	gleaner := guidance.NewGleaner(f.History, offers, troveOf(f.History, f.Store))
	if !gleaner.Busy(phones) {
		t.Fatal("it does not wait even for a fast phone")
	}
	phones[0].Slowness = 10
	if !gleaner.Busy(phones) {
		t.Error("the rebuild may end before the snapshot's events come for review")
	}
}
