// Package gauge times one server's rebuild. What is owed comes from the phones' own disks and outboxes at the moment
// that the server started, so a server cannot finish sooner by knowing of less.
package gauge

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/machine"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/harness/drill/radio"
	"lifeboat/internal/model/event"
)

// recentS is how far back every body but a large one counts as an essential.
const recentS = 4 * 3600

// A Reading is one answer from the server, with what the drill measured at that time.
type Reading struct {
	T           float64
	State       string
	Term        event.Term     // zero unless it is stamping
	Spare       bool           // it follows another server
	Held        event.Spans    // verified, durable and readable
	Essential   event.Spans    // the same, for the essential kinds at these positions; it includes Held
	Delivered   stretch.Ranges // the carried writes of absent authors that it has stamped
	Air         radio.Counters // of all the scenario's channels
	Skipped     float64        // seconds that the drill has skipped so far
	Fetched     int64          // bytes of history and outboxes that phones have sent it
	Usage       machine.Usage
	Verdict     checkpoint.Verdict // on the checkpoint from before the server started, if it found one
	Provisional bool               // that verdict is to be given again, once the old pages are decoded
}

// A Phone is one as it was when the server started.
type Phone struct {
	N     int
	Awake bool // and within the server's reach
	Held  pool.Holding
}

// A Gauge is safe for concurrent use.
type Gauge struct {
	book    *logbook.Book
	recent  event.Spans    // the positions whose bodies all count as essentials
	orphans stretch.Ranges // the writes that are carried for absent authors

	mu         sync.Mutex
	accounts   map[int]*account
	excused    map[int]bool
	awake      *debt      // of the phones that were awake at the start
	came       *debt      // of those, and all that have come since
	newcomers  bool       // some have come since that was worked out
	everything pool.Yield // of all phones
	charts     []*chart   // of the patients in care

	start, last Reading
	done        *Reading // the one that completed the rebuild
	proved      *Reading // the first at which the server had held its whole history against the checkpoint
	slowestRead time.Duration
	loop        loopWatch
	settled     *Reading // the first, from then on, at which the backlog was safe
	opened      float64  // when the server was first seen stamping
	series      []Point

	lacking, lackedAtFirst int         // events, of the awake phones'
	owed, unsafe           int         // events of any phone's, and unsafe writes of the awake ones'
	waiting                map[int]int // by phone: its unsafe writes that some figure is still timing
	advanced, secured      time.Time   // when each of those last changed
}

// New makes a gauge of what the phones hold. t is about now.
func New(book *logbook.Book, t float64, phones []Phone) *Gauge {
	g := &Gauge{
		book: book, recent: book.Positions(t - recentS).Minus(book.Large()), accounts: map[int]*account{}, excused: map[int]bool{},
		charts: chartsInUse(book, t), opened: logbook.Never, orphans: orphansOf(phones),
	}
	for _, p := range phones {
		p.Held.Carried = p.Held.Carried.Intersect(g.orphans) // the rest is owed by its authors
		g.accounts[p.N] = newAccount(p, book)
	}
	g.reckonAll()
	return g
}

// Begin starts the clock. The server's process must start next.
func (g *Gauge) Begin(start Reading) {
	g.start = start
	g.last = g.start
	g.advanced = time.Now()
	g.secured = time.Now()
}

// Observe takes a reading, and reports whether it is the one that completes the rebuild.
func (g *Gauge) Observe(r Reading) (completes bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.newcomers {
		g.reckonCame()
	}
	g.last = r
	if r.Term != 0 {
		g.opened = min(g.opened, r.T)
	}
	unstamped, unsafe := 0, 0
	for _, a := range g.accounts {
		a.settle(r, g.book)
		if a.Awake {
			unstamped += len(a.part.unstamped)
			unsafe += len(a.unsafe)
		}
	}
	// Receipts reach the book meanwhile. If these came first, every phone could have paid with the rebuild not yet done, and the
	// drill would see no reason to keep time real.
	g.awake.settle(r, g.book)
	g.came.settle(r, g.book)
	unstamped += g.awake.carried.Len()
	g.track(r, unstamped, unsafe)
	completes = g.done == nil && g.awake.paid() && (r.Term != 0 || r.Spare)
	if completes {
		g.done = &r
	}
	if g.done != nil && g.settled == nil && unsafe == 0 {
		g.settled = &r
	}
	if g.proved == nil && !r.Provisional && (r.Verdict == checkpoint.Matches || r.Verdict == checkpoint.Differs) {
		g.proved = &r
	}
	if g.settled != nil {
		g.loop.observe(r)
	}
	g.countWaiting()
	return completes
}

// countWaiting finds the writes whose wait to be safe is being timed: the backlog, and those made in the rebuild.
func (g *Gauge) countWaiting() {
	waiting := map[int]int{}
	for phone, a := range g.accounts {
		if a.Awake && len(a.unsafe) > 0 {
			waiting[phone] = len(a.unsafe)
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
	lacking := g.awake.yield.Bodies.Minus(r.Held).Len() + unstamped
	owed := g.everything.Bodies.Minus(r.Held).Len() + g.everything.Essential.Minus(r.Essential).Len()
	for _, a := range g.accounts {
		owed += a.part.waiting()
	}
	if owed != g.owed {
		g.advanced = time.Now()
	}
	if g.done == nil || unsafe != g.unsafe {
		g.plot(r, lacking, unsafe)
	}
	g.lacking = lacking
	g.lackedAtFirst = max(g.lackedAtFirst, lacking)
	g.owed = owed
	g.unsafe = unsafe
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

// OpenedAt is when the server was first seen stamping.
func (g *Gauge) OpenedAt() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.opened
}

// Owes reports whether the server has yet to show all that a phone can help it to get.
func (g *Gauge) Owes(phone int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.accounts[phone] != nil && !g.accounts[phone].part.paid()
}

// Fetched is the bodies that phones could recover when the server started, and that it has said that it holds.
func (g *Gauge) Fetched() event.Spans {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.everything.Bodies.Intersect(g.last.Held)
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

// BacklogsSafeAt gives the time at which each phone's part of that was safe, which may be Never.
func (g *Gauge) BacklogsSafeAt() map[int]float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	times := map[int]float64{}
	for phone, a := range g.accounts {
		times[phone] = a.safeAt
	}
	return times
}

// Waiting is the phones that have a write whose wait to be safe is being timed, and for how long in real time none
// of those writes has become safe.
func (g *Gauge) Waiting() (phones []int, idle time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.waiting)), time.Since(g.secured)
}
