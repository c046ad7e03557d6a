package phone

import (
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/clock"
	"lifeboat/internal/codec"
	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/store/memstore"
	"lifeboat/internal/trust"
)

// A phone whose duty fills its room has nothing to prune, and must not look again at every input.
func BenchmarkDrainOfAFullPhone(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	secret, err := trust.NewSecret(random)
	if err != nil {
		b.Fatal(err)
	}
	p, err := open(memstore.New(), Config{Random: random}, identity{Secret: secret})
	if err != nil {
		b.Fatal(err)
	}
	term := event.NewTerm(1, 0).WithPageSize(16384)
	for n := range uint32(2000) {
		e := event.Entry{Event: write, Position: event.Position{Term: term, Seq: n + 1}, Counts: []uint32{n + 1}}
		e.ID = event.ID{Phone: 1, Boot: 1, Counter: n + 1}
		if _, err := p.keep(run.Signer{Term: term, Secret: secret}.Seal([]event.Entry{e}, run.Whole, codec.Quick), true); err != nil {
			b.Fatal(err)
		}
	}
	p.SetBudget(p.stock.Bytes() * 120 / 100)
	for range 3000 {
		p.outbox.add(write, "")
	}
	var now clock.Now
	for b.Loop() {
		now.Mono += time.Millisecond
		p.Drain(now)
	}
}
