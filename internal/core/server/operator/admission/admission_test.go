package admission

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func TestABackupInUseBesideItsPhoneSplitsTheLine(t *testing.T) {
	clones := NewClones(memstore.New())
	phone := &clients.Client{Member: roster.Member{Line: 7, Phone: 7}}
	for _, boots := range [][]uint64{{1}, {1, 2}, {1, 2, 3}} {
		if ok, _ := clones.Check(phone, boots, true); !ok {
			t.Fatalf("one device is not admitted with the boots %v", boots)
		}
	}
	backup := []uint64{1, 2}
	if ok, change := clones.Check(phone, backup, false); ok || change != nil {
		t.Errorf("with no term, the backup is admitted: %v; with the change %v", ok, change)
	}
	if ok, change := clones.Check(phone, backup, true); ok || change.Clone.Boot != 3 || change.Superseded {
		t.Errorf("the backup is admitted: %v; with the change %+v", ok, change)
	}
}

func TestASlipIsGoodForOnePhone(t *testing.T) {
	slips := NewSlips(memstore.New(), runtest.NewSite(t, 1).Roster, rand.NewChaCha8([32]byte{}))
	token, err := slips.Make(Slip{Name: "ann"}, roster.Moment{})
	storetest.Must(t, err)
	first := &wire.Join{Key: trust.Key{1}, Token: token}
	_, err = slips.Check(first)
	storetest.Must(t, err)
	slips.Use(first, false)
	if _, err := slips.Check(&wire.Join{Key: trust.Key{2}, Token: token}); err == nil {
		t.Error("a second phone may use it")
	}
}

func TestOneClientAtATimeIsAskedForARosterThatIsNews(t *testing.T) {
	site := runtest.NewSite(t, 1)
	now := sitetime.NewClock(clock.Now{Mono: time.Second}, 0)
	gate := NewGate(site.Identity.Server, rand.NewChaCha8([32]byte{}), now, site.Roster)
	for range 3 {
		c := &clients.Session{}
		_, err := gate.Challenge(c, &wire.Hello{Version: wire.Version}, 0)
		storetest.Must(t, err)
		storetest.Must(t, gate.TakeProof(c, &wire.Proof{Boots: []uint64{1}, Roster: roster.Vector{{Term: event.NewTerm(9, 0), From: 1, To: 1}}}))
	}
	for i, want := range []int{1, 0, 1} {
		asked := 0
		gate.Serve(func(c *clients.Session) bool {
			ask, err := gate.CheckRoster(c)
			if ask != nil {
				asked++
			}
			return !errors.Is(err, ErrNotYet)
		})
		if asked != want {
			t.Errorf("in round %d, %d were asked", i, asked)
		}
		now.Now.Mono += rosterPatience / 2
	}
}
