package phone

import (
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// phoneOnDuty has undertaken to keep so many runs, of one entry each.
func phoneOnDuty(tb testing.TB, runs uint32) *Phone {
	random := rand.NewChaCha8([32]byte{})
	secret, err := trust.NewSecret(random)
	if err != nil {
		tb.Fatal(err)
	}
	p, err := open(memstore.New(), Config{Random: random}, identity{Secret: secret})
	if err != nil {
		tb.Fatal(err)
	}
	term := event.NewTerm(1, 0).WithPageSize(16384)
	for n := range runs {
		e := event.Entry{Event: write, Position: event.Position{Term: term, Seq: n + 1}, Counts: []uint32{n + 1}}
		e.ID = event.ID{Phone: 1, Boot: 1, Counter: n + 1}
		if _, err := p.keep(run.Signer{Term: term, Secret: secret}.Seal([]event.Entry{e}, run.Whole, codec.Quick), true); err != nil {
			tb.Fatal(err)
		}
	}
	return p
}

// fullPhone has nothing to prune, since its duty and its outbox fill its room.
func fullPhone(tb testing.TB) *Phone {
	p := phoneOnDuty(tb, 2000)
	p.SetBudget(p.runStore.Bytes() * 120 / 100)
	for range 3000 {
		p.outbox.add(write, "")
	}
	return p
}

func BenchmarkDrainOfAFullPhone(b *testing.B) {
	p := fullPhone(b)
	var now clock.Now
	for b.Loop() {
		now.Mono += time.Millisecond
		p.Drain(now)
	}
}
