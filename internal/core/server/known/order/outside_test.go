package order_test

import (
	"runtime"
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

func TestOutsideWritesTakeLittleMemory(t *testing.T) {
	live := func() int {
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const writes = 200_000
	at := func(seq uint32) event.Position { return event.Position{Term: event.NewTerm(1, 0), Seq: seq} }
	x, before := order.NewIndex(), live()
	for n := range uint32(writes) {
		id := event.ID{Boot: uint64(n + 1), Counter: 7}
		x.Add(id, at(n+1))
		x.Link(id, event.ID{})
	}
	if each := (live() - before) / writes; each > 80 {
		t.Errorf("each takes %d bytes", each)
	}

	alone, twice, clash := event.ID{Boot: 1, Counter: 7}, event.ID{Boot: 2, Counter: 7}, event.ID{Boot: 3, Counter: 9}
	x.Add(alone, at(1))
	x.Add(twice, at(writes+1))
	x.Add(clash, at(writes+2))
	if !slices.Equal(x.Stamps(alone), []event.Position{at(1)}) || !slices.Equal(x.Stamps(twice), []event.Position{at(2), at(writes + 1)}) {
		t.Errorf("the stamps are %v and %v", x.Stamps(alone), x.Stamps(twice))
	}
	other := event.ID{Boot: 1, Counter: 8}
	if !x.HasBoot(other) || x.Stamps(other) != nil || !slices.Equal(x.OfBoot(other), []event.ID{alone}) {
		t.Errorf("another write under a used key has %v, and its key %v", x.Stamps(other), x.OfBoot(other))
	}
	if keys := x.SharedKeys(); len(keys) != 1 || len(x.OfBoot(keys[0])) != 2 || keys[0].Boot != clash.Boot {
		t.Errorf("the keys with two events are %v", keys)
	}
}
