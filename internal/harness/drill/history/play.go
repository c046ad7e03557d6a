package history

import (
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/host/wake"
)

// What a history can afford. journal/drill.md has the measurements.
const (
	// batches is about how many a long history is cut into. Each costs a seal, a receipt and its tail copies.
	batches = 8_000
	// largestBatch is the most writes that one phone makes at once, on average.
	largestBatch = 128
	// longHistory is the number of writes beyond which nothing is compressed but pages and slices.
	longHistory = 50_000
	// smallestRound keeps a short history in nearly its true order.
	smallestRound = 32
	// writersAtOnce is a balance: each commit of the server costs in proportion to the roster, and each receipt
	// brings the index of all that is in flight.
	writersAtOnce = 40
	syncersAtOnce = 256
	// seldomSyncersAtOnce is for a site too large to sync as it goes. Each of its phones is due its shares of hundreds
	// of pages, and with more in the queue, one that is only waiting for its turns would be taken to have hung.
	seldomSyncersAtOnce = 128
)

// A round is consecutive writes, in one batch for each phone, in the order that the phones first wrote.
type round struct {
	batches [][]workload.Event
	writes  int
	end     float64
	sync    bool           // all phones then sync
	step    *scenario.Step // carried out after the sync
	err     error
}

func (p *past) play(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	rounds := make(chan round, 2)
	go p.cut(ctx, rounds)
	played := 0
	said := time.Now()
	for r := range rounds {
		if err := p.playRound(ctx, r); err != nil {
			return err
		}
		played += r.writes
		if time.Since(said) > 2*time.Second {
			said = time.Now()
			p.Say("history: %d of %d writes", played, max(played, p.Writes))
		}
	}
	p.clock.StopAt(p.Until)
	p.Say("history: the last sync")
	// No page will replace this tail. Uncompressed, it would push a small phone's whole readable window out.
	if err := p.server.Do(ctx, func(s *server.Server) { s.SetHasty(false) }); err != nil {
		return err
	}
	return p.syncAll(ctx)
}

func (p *past) playRound(ctx context.Context, r round) error {
	if r.err != nil {
		return r.err
	}
	p.clock.StopAt(r.end)
	err := wake.Each(ctx, r.batches, writersAtOnce, p.write)
	if err == nil && r.sync {
		err = p.syncAll(ctx)
	}
	if err == nil && r.step != nil {
		err = p.carryOut(ctx, *r.step)
	}
	return err
}

// cut reads the history into rounds.
func (p *past) cut(ctx context.Context, rounds chan<- round) {
	defer close(rounds)
	size := p.roundSize()
	syncs := p.newTimetable()
	steps := p.Steps
	inService := p.serviceTest()
	var r round
	places := map[int]int{}
	total := 0
	send := func() bool {
		if r.sync {
			syncs.last = r.end
		}
		select {
		case rounds <- r:
		case <-ctx.Done():
		}
		r = round{}
		places = map[int]int{}
		return ctx.Err() == nil
	}
	// pauseBefore ends the round at each step, and each sync that can wait no longer for the end of a page.
	pauseBefore := func(t float64) {
		for ctx.Err() == nil {
			r.step = nil
			at := syncs.latest()
			if len(steps) > 0 && steps[0].AtS <= min(at, t) {
				r.step = &steps[0]
				at = steps[0].AtS
				steps = steps[1:]
			} else if at > t {
				return
			}
			r.end = at
			r.sync = true
			send()
		}
	}
	for e, err := range p.Source {
		r.err = err
		if err != nil || e.T >= p.Until {
			break
		}
		pauseBefore(e.T)
		if !inService(e.Phone, e.T) {
			p.site.Book.Skip(1)
			continue
		}
		if _, ok := places[e.Phone]; !ok {
			places[e.Phone] = len(r.batches)
			r.batches = append(r.batches, nil)
		}
		r.batches[places[e.Phone]] = append(r.batches[places[e.Phone]], e)
		total++
		r.writes++
		r.end = e.T
		r.sync = syncs.dueAfter(total, e.T)
		if (r.sync || total%size == 0) && !send() {
			return
		}
	}
	pauseBefore(p.Until)
	if r.writes > 0 || r.err != nil {
		send()
	}
}

// write has a phone make a batch of writes, and waits for their receipts.
func (p *past) write(ctx context.Context, batch []workload.Event) error {
	n := batch[0].Phone
	p.phones[n].SetAwake(true)
	p.phones[n].Enter(batch, false)
	return p.await(ctx, n, "have its writes stamped", func(s phone.Status) bool { return s.Local == 0 })
}

// roundSize is a power of two, so that a round no larger than a page leaves each write in the page that it would
// have been in anyway.
func (p *past) roundSize() int {
	return 1 << (bits.Len(uint(max(smallestRound, min(p.Writes/batches, largestBatch)*p.founders))) - 1)
}

// hasty reports whether the history is so long that what its pages replace should not be compressed first.
func (p *past) hasty() bool { return p.Writes > longHistory }

// syncAll brings up to date every phone that is on the site, and sends off the others.
func (p *past) syncAll(ctx context.Context) error {
	var here []int
	for n, h := range p.phones {
		if h == nil {
			continue
		}
		presence := p.Scenario.Presence(n, p.clock.T())
		present := presence == scenario.Awake || presence == scenario.Dozing && p.Scenario.Sync.Background
		h.SetAwake(present)
		if present {
			here = append(here, n)
		}
	}
	// Custody goes to whoever syncs first, so an order by number would leave the last channels' phones with none.
	turns := rand.New(rand.NewPCG(p.Scenario.Seed, math.Float64bits(p.clock.T())))
	turns.Shuffle(len(here), func(i, j int) { here[i], here[j] = here[j], here[i] })
	p.clock.StopAt(p.clock.T() + 0.001) // so that an earlier sync cannot be taken for this one
	began := p.clock.Now().Wall
	atOnce := syncersAtOnce
	if p.syncsSeldom() {
		atOnce = seldomSyncersAtOnce
	}
	var started atomic.Int64
	return wake.Each(ctx, here, atOnce, func(ctx context.Context, n int) error {
		if count := started.Add(1); p.syncsSeldom() && count%100 == 0 {
			p.Say("history: syncing phone %d of %d", count, len(here))
		}
		return p.await(ctx, n, "sync", func(s phone.Status) bool {
			if s.AsOf < began && !s.Syncing {
				p.phones[n].SyncNow()
			}
			return s.AsOf >= began && !s.Syncing
		})
	})
}
