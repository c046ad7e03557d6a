package history

import (
	"context"
	"time"

	"lifeboat/internal/drill/handset"
	"lifeboat/internal/drill/scenario"
	"lifeboat/internal/drill/workload"
	"lifeboat/internal/phone"
)

// What a history can afford. journal/drill.md has the measurements.
const (
	// batches is about how many a long history is cut into. Each costs a seal, a receipt and its tail copies.
	batches = 80_000
	// largestBatch is the most writes that one phone makes at once, on average.
	largestBatch = 14
	// writersAtOnce is small because each receipt brings the index of all that is in flight.
	writersAtOnce = 16
	// mostSyncs is how often a phone syncs in all, if copiedAtMost allows it.
	mostSyncs = 40
	// copiedAtMost bounds phones × entries, beyond which phones sync too seldom to see every page go by.
	copiedAtMost = 1e9
)

// A round is consecutive writes, in one batch for each phone, in the order that the phones first wrote.
type round struct {
	batches [][]workload.Event
	writes  int
	end     float64
	err     error
}

func (p *past) play(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	rounds := make(chan round, 2)
	go p.cut(ctx, rounds)
	played, t, said := 0, p.From, time.Now()
	for r := range rounds {
		if r.err != nil {
			return r.err
		}
		p.clock.SkipTo(r.end, false)
		p.tend(t, r.end)
		if err := each(ctx, r.batches, writersAtOnce, p.write); err != nil {
			return err
		}
		if played, t = played+r.writes, r.end; time.Since(said) > 2*time.Second {
			said = time.Now()
			p.Say("history: %d of %d writes", played, max(played, p.Writes))
		}
	}
	p.clock.SkipTo(p.Until, false)
	return p.finish(ctx)
}

// cut reads the history into rounds.
func (p *past) cut(ctx context.Context, rounds chan<- round) {
	defer close(rounds)
	size := max(writersAtOnce, min(p.Writes/batches, largestBatch)*len(p.phones))
	var r round
	places := map[int]int{}
	send := func() bool {
		select {
		case rounds <- r:
		case <-ctx.Done():
		}
		r, places = round{}, map[int]int{}
		return ctx.Err() == nil
	}
	for e, err := range p.Source {
		if r.err = err; err != nil || e.T >= p.Until {
			break
		}
		if _, ok := places[e.Phone]; !ok {
			places[e.Phone], r.batches = len(r.batches), append(r.batches, nil)
		}
		r.batches[places[e.Phone]] = append(r.batches[places[e.Phone]], e)
		if r.writes, r.end = r.writes+1, e.T; r.writes == size && !send() {
			return
		}
	}
	if r.writes > 0 || r.err != nil {
		send()
	}
}

// write has a phone make a batch of writes, and waits for their receipts.
func (p *past) write(ctx context.Context, batch []workload.Event) error {
	n := batch[0].Phone
	if p.phones[n] == nil {
		p.site.Book.Skip(len(batch))
		return nil
	}
	p.phones[n].SetAwake(true)
	p.phones[n].Enter(batch, false)
	return p.await(ctx, n, "have its writes stamped", func(s phone.Status) bool { return s.Local == 0 })
}

// tend sends off the phones that are away, and starts the syncs that fall in a stretch of time.
func (p *past) tend(from, to float64) {
	period := p.syncPeriod()
	for n, h := range p.phones {
		if h == nil {
			continue
		}
		here := p.Scenario.Presence(n, to) != scenario.Away
		h.SetAwake(here)
		if handset.RotaOf(p.Scenario, n).SyncDue(from, to, period) {
			h.SyncNow()
		}
	}
}

// syncPeriod is the shortest that the history can afford, and no shorter than the scenario's.
func (p *past) syncPeriod() float64 {
	syncs := float64(mostSyncs)
	if float64(p.Writes)*float64(len(p.phones)) > copiedAtMost {
		syncs = 1
	}
	return max(p.Scenario.Sync.PeriodS, (p.Until-p.From)/syncs)
}

// finish brings up to date every phone that is on the site.
func (p *past) finish(ctx context.Context) error {
	var here []int
	for n, h := range p.phones {
		if h != nil && p.Scenario.Presence(n, p.Until) != scenario.Away {
			here = append(here, n)
		}
	}
	p.Say("history: the last sync of %d phones", len(here))
	began := p.clock.Now().Wall
	return each(ctx, here, 64, func(ctx context.Context, n int) error {
		p.phones[n].SetAwake(true)
		return p.await(ctx, n, "sync", func(s phone.Status) bool {
			if s.AsOf < began && !s.Syncing {
				p.phones[n].SyncNow()
			}
			return s.AsOf >= began && !s.Syncing
		})
	})
}
