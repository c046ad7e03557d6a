package shareplan

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

func TestARunningTallyEqualsAFreshOne(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	subsets := [][]uint32{nil, {0}, {1}, {0, 1}}
	var running *RunningTally
	phones := map[event.PhoneID]Keeper{}
	for step := range 3000 {
		running = running.Over(slices.Clone(twoPages))
		phone := event.PhoneID(dice.IntN(6))
		k, known := phones[phone]
		if !known {
			k = sharing(share.Half, 0)
		}
		switch dice.IntN(8) { // one thing changes at a time, so that each must be noticed by itself
		case 0:
			k.Duty = set(subsets[dice.IntN(4)]...)
		case 1:
			k.Whole = set(subsets[dice.IntN(4)]...)
		case 2:
			k.Shares[dice.IntN(2)].Count = 1 + dice.IntN(share.Half)
		case 3:
			k.Shares[dice.IntN(2)].Spans = set(subsets[dice.IntN(4)]...)
		case 4:
			k.Room = []*int64{nil, new(int64(0)), new(int64(1000))}[dice.IntN(3)]
		case 5:
			k.Proved = !k.Proved
		case 6:
			k.Present = !k.Present
		}
		phones[phone] = k
		running.Set(phone, k)
		if dice.IntN(10) == 0 {
			delete(phones, phone)
			running.Drop(phone)
		}
		fresh := NewTally(twoPages)
		for _, k := range phones {
			fresh.Add(k)
		}
		same := slices.Equal(fresh.steps, running.steps) && maps.Equal(fresh.rooms, running.rooms)
		if !same || fresh.largest != running.largest || fresh.keepers != running.keepers {
			t.Fatalf("step %d: %+v, where a fresh tally has %+v", step, *running.Tally, *fresh)
		}
	}
	if running.Over(twoPages[:1]).keepers != 0 {
		t.Fatal("a tally of other pages kept its phones")
	}
}

func TestALargeSiteWrapsEachPageOnceAndThenLetsItGo(t *testing.T) {
	reads := 0
	coders := NewCoders(func(runstore.Item) (run.Run, error) {
		reads++
		return run.Run{}, nil
	})
	everyPage := func() (err error) {
		for i := range 700 {
			_, failure := coders.Of(runstore.Item{Key: fmt.Sprint(i), Size: 400_000})
			err = errors.Join(err, failure)
		}
		return err
	}
	coders.Tend(0, 2000)
	if err := errors.Join(everyPage(), everyPage()); err != nil || reads != 700 {
		t.Fatalf("%d reads, %v", reads, err)
	}
	coders.Tend(2*time.Minute, 2000)
	if coders.bytes != 0 {
		t.Fatalf("%d bytes are kept for nobody", coders.bytes)
	}
}
