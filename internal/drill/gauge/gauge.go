// Package gauge times one server's rebuild. What is owed comes from the phones' own disks and outboxes at the moment
// that the server started, so a server cannot finish sooner by knowing of less.
package gauge

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/drill/handset"
	"lifeboat/internal/drill/logbook"
	"lifeboat/internal/drill/machine"
	"lifeboat/internal/drill/radio"
	"lifeboat/internal/event"
)

// recentS is how far back every body counts as an essential.
const recentS = 4 * 3600

// A Reading is one answer from the server, with what the drill measured at that time.
type Reading struct {
	T         float64
	State     string
	Term      event.Term     // zero unless it is stamping
	Spare     bool           // it follows another server
	Held      event.Spans    // verified, durable and readable
	Essential event.Spans    // the same, for the essential kinds at these positions; it includes Held
	Air       radio.Counters // of all the scenario's channels
	Skipped   float64        // seconds that the drill has skipped so far
	Fetched   int64          // bytes of history and outboxes that phones have sent it
	Usage     machine.Usage
}

// A Share is what one phone held when the server started.
type Share struct {
	Phone int
	Awake bool // and within the server's reach
	Held  handset.Holding
}

// A Gauge is safe for concurrent use.
type Gauge struct {
	book *logbook.Book

	mu         sync.Mutex
	debts      map[int]*debt
	excused    map[int]bool
	target     event.Spans       // the bodies that awake phones held
	essential  event.Spans       // the positions at which they held the body, if it is of an essential kind
	outboxes   map[event.ID]bool // the writes in their outboxes
	everything event.Spans       // the bodies that all phones held
	charts     []*chart          // of the patients in care

	start, last Reading
	done        *Reading // the one that completed the rebuild
	settled     *Reading // the first, from then on, at which the backlog was safe
	opened      float64  // when the server was first seen stamping
	series      []Point

	lacking, lackedAtFirst int         // events, of the awake phones'
	owed, unsafe           int         // events of any phone's, and unsafe writes of the awake ones'
	waiting                map[int]int // by phone: its unsafe writes that some figure is still timing
	advanced, secured      time.Time   // when each of those last changed
}

// New makes a gauge of what the phones hold. t is about now.
func New(book *logbook.Book, t float64, shares []Share) *Gauge {
	g := &Gauge{book: book, debts: map[int]*debt{}, excused: map[int]bool{}, opened: logbook.Never}
	recent := book.Positions(t - recentS)
	for _, s := range shares {
		g.debts[s.Phone] = newDebt(s.Held, s.Awake, recent, book)
	}
	g.sum()
	g.charts = chartsInUse(book, t)
	return g
}

// Begin starts the clock. The server's process must start next.
func (g *Gauge) Begin(start Reading) {
	g.start = start
	g.last, g.advanced, g.secured = g.start, time.Now(), time.Now()
}

// Observe takes a reading, and reports whether it is the one that completes the rebuild.
func (g *Gauge) Observe(r Reading) (completes bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.last = r; r.Term != 0 {
		g.opened = min(g.opened, r.T)
	}
	unstamped, unsafe, paid := 0, 0, r.Term != 0 || r.Spare
	for _, d := range g.debts {
		if d.settle(r, g.book); d.awake {
			unstamped, unsafe, paid = unstamped+len(d.unstamped), unsafe+len(d.unsafe), paid && d.paidAt != logbook.Never
		}
	}
	g.track(r, unstamped, unsafe)
	g.claimCharts(r)
	completes = paid && g.done == nil
	if completes {
		g.done = &r
	}
	if g.done != nil && g.settled == nil && unsafe == 0 {
		g.settled = &r
	}
	g.countWaiting()
	return completes
}

// countWaiting finds the writes whose wait to be safe is being timed: the backlog, and those made in the rebuild.
func (g *Gauge) countWaiting() {
	waiting := map[int]int{}
	for phone, d := range g.debts {
		if d.awake && len(d.unsafe) > 0 {
			waiting[phone] = len(d.unsafe)
		}
	}
	if g.done != nil {
		g.book.EachBetween(g.start.T, g.done.T, func(phone int, w logbook.Write) {
			if w.Safe == logbook.Never && !w.SetAside && !g.excused[phone] {
				waiting[phone]++
			}
		})
	}
	if !maps.Equal(waiting, g.waiting) {
		g.secured = time.Now()
	}
	g.waiting = waiting
}

func (g *Gauge) track(r Reading, unstamped, unsafe int) {
	lacking, owed := g.target.Minus(r.Held).Len()+unstamped, g.everything.Minus(r.Held).Len()+g.everything.Minus(r.Essential).Len()
	for _, d := range g.debts {
		owed += len(d.unstamped)
	}
	if owed != g.owed {
		g.advanced = time.Now()
	}
	if g.done == nil || unsafe != g.unsafe {
		g.plot(r, lacking, unsafe)
	}
	g.lacking, g.lackedAtFirst, g.owed, g.unsafe = lacking, max(g.lackedAtFirst, lacking), owed, unsafe
}

// Excuse forgets a phone whose disk is gone or harmed, unless it has paid.
func (g *Gauge) Excuse(phone int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.excused[phone] = true
	if d := g.debts[phone]; d != nil && d.paidAt == logbook.Never {
		delete(g.debts, phone)
		g.sum()
	} else if d != nil {
		d.unsafe = nil
	}
}

func (g *Gauge) sum() {
	g.target, g.essential, g.everything = nil, nil, nil
	g.outboxes = map[event.ID]bool{}
	for _, d := range g.debts {
		g.everything = g.everything.Union(d.held.Bodies)
		if !d.awake {
			continue
		}
		g.target = g.target.Union(d.held.Bodies)
		g.essential = g.essential.Union(d.held.Essential)
		for _, id := range d.held.Outbox {
			g.outboxes[id] = true
		}
	}
}

// Progress is the share that has been fetched of what the server lacked, and whether that is all of it.
func (g *Gauge) Progress() (share float64, done bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.done != nil {
		return 1, true
	}
	return float64(g.lackedAtFirst-g.lacking) / float64(max(1, g.lackedAtFirst)), false
}

// Owes reports whether the server has yet to show all that a phone held.
func (g *Gauge) Owes(phone int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.debts[phone] != nil && g.debts[phone].paidAt == logbook.Never
}

// Paid is the bodies that a phone held, if the server has said that it has them all.
func (g *Gauge) Paid(phone int) event.Spans {
	g.mu.Lock()
	defer g.mu.Unlock()
	if d := g.debts[phone]; d != nil && d.paidAt != logbook.Never {
		return d.held.Bodies
	}
	return nil
}

// Idle is how long, in real time, the server has fetched nothing that it is owed.
func (g *Gauge) Idle() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.advanced)
}

// Backlog is how many writes from the awake phones' outboxes are not yet safe.
func (g *Gauge) Backlog() (unsafe int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.unsafe
}

// Waiting is the phones that have a write whose wait to be safe is being timed, and for how long in real time none
// of those writes has become safe.
func (g *Gauge) Waiting() (phones []int, idle time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.waiting)), time.Since(g.secured)
}
