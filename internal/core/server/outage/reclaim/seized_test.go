package reclaim

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

// Two holders have a write under one id. One took it before the raid, and the other from the thief.
func TestASeizedPhonesWriteIsAskedOfItsWitnessEvenIfAnotherBroughtItFirst(t *testing.T) {
	const seized = 1000
	f := historytest.New(t, "lost", "witness", "other")
	members := slices.Clone(f.Roster.Members())
	storetest.Must(t, f.Roster.Append(f.Roster.Highest(), f.Site.Identity.Server.Secret, roster.Change{Revoke: members[0].Phone, Seized: seized}))
	b := New(sitetime.NewClock(clock.Now{Mono: time.Minute}, 0), f.History)
	id := event.ID{Phone: members[0].Phone, Boot: 1, Counter: 1}
	ids := stretch.Ranges{stretch.Only(id)}
	connect := func(m roster.Member, witnessed stretch.Ranges) *clients.Session {
		c := &clients.Session{Client: &clients.Client{Member: m}, Fenced: true}
		storetest.Must(t, b.Listed(c, &wire.Carrying{IDs: ids}, true))
		if asks := b.WitnessAsks(c, seized+500); len(asks) != 1 || asks[0].AgoMS != 500 || !slices.Equal(asks[0].IDs, ids) {
			t.Fatalf("%s is asked %+v", m.Name, asks)
		}
		news, err := b.TakeWitness(c, &wire.Witness{Seized: seized, IDs: witnessed})
		if err != nil || !slices.Equal(news, witnessed) {
			t.Fatalf("the roster is to get %v: %v", news, err)
		}
		return c
	}
	next := func() *Ask {
		b.clock.Now.Mono += time.Minute
		b.Review(false, func(event.PhoneID) bool { return false })
		return b.Next(nothingComing)
	}

	other := connect(members[2], nil)
	b.Take(Delivery{Ask: next(), Events: []event.Event{{ID: id}}}, func(event.Event, bool) Outcome { return ForReview })
	witness := connect(members[1], ids)
	b.holders[0], b.holders[1] = b.holders[1], b.holders[0] // the last would be asked first
	if ask := next(); ask == nil || ask.From != witness {
		t.Errorf("the next ask is %+v", ask)
	}
	if b.Unwitnessed(witness.Client.Member.Line, id) || !b.Unwitnessed(other.Client.Member.Line, id) {
		t.Error("the write is believed from the wrong holder")
	}
}
