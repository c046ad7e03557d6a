package sim

import (
	"container/heap"
	"fmt"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"time"

	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	epoch     = 1_800_000_000 // the true time at which every site is founded, in Unix seconds
	spinLimit = 20_000        // things that may happen at one instant
	tickEvery = 125 * time.Millisecond
)

// A World is one site, and all that is about to happen to it.
type World struct {
	served Served
	settings
	now    time.Duration
	agenda agenda
	count  uint64 // of all that has been scheduled, to break ties
	dice   *rand.Rand
	keys   io.Reader
	log    io.Writer
	digest uint64

	root     trust.Secret // of the site's first kit
	kits     kits
	record   *check.Record
	library  library
	machines []*machine
	phones   []*device
	visitors []*device // strangers, who are not in a story's numbering
	images   map[string]*image
	outside  []*outsideWrite
	writes   int
	padding  int                    // the bytes in them that do not compress
	undo     []func()               // each ends a fault, unless that has ended
	copied   map[event.PhoneID]bool // enrolments that have been on more than one disk
	wiped    []*device              // as they were; others have their places among the phones
	stolen   map[trust.Key]bool
	openings map[event.Term]opening
	// fastestClock and slowestPhone are the offsets furthest from the true time that any has had.
	fastestClock, slowestPhone time.Duration

	reached map[Case]bool

	ending   bool          // the operator has begun to close the mission
	archive  *archive      // the last
	archived []event.Entry // in those that have closed it

	forgetful map[event.PhoneID]bool // phones that may have lost part of their roster, or that an operator has given up
	holders   map[event.PhoneID]bool // the phones that may not read, and so are no hubs and get no lists or posts
	doneActs  []doneAct
	onWord    bool // the roster rests on an operator's word: an override or a confirmation

	channelDown int           // faults that overlap are counted
	healed      time.Duration // when the faults ended
	calm        *calm         // nil while there may be faults
	slowBy      time.Duration
	skewed      bool // some server's clock has been wrong
	outvoted    bool // some server has taken its time from wrong phones
	rotted      bool // some server's disk has been damaged
	rottenFiles int  // how many of the servers' records and decoded pages have been
	choosy      bool // some phone has had a budget, an age limit or a scope
	harmed      bool // some phone has lost something, or been written off
}

func newWorld(s settings, log io.Writer) *World {
	w := &World{
		settings: s, log: log, dice: rand.New(rand.NewPCG(s.seed, 1)), library: newLibrary(), images: map[string]*image{},
		reached: map[Case]bool{}, copied: map[event.PhoneID]bool{}, forgetful: map[event.PhoneID]bool{}, holders: map[event.PhoneID]bool{},
		stolen: map[trust.Key]bool{}, openings: map[event.Term]opening{},
	}
	var seed [32]byte
	copy(seed[:], fmt.Sprint(s.seed))
	w.keys = rand.NewChaCha8(seed)
	w.root = must(trust.NewSecret(w.keys))
	w.kits.inUse = &kit{root: w.root, issued: true}
	w.kits.byName = map[string]*kit{firstKit: w.kits.inUse}
	w.record = check.New(func() time.Duration { return w.now })
	w.after(tickEvery, w.tick)
	return w
}

// must is for calls that only a bug can fail. Play turns the panic into an error.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (w *World) tick() {
	for _, m := range w.machines {
		m.tick()
	}
	for _, devices := range [][]*device{w.phones, w.visitors} {
		for _, d := range devices {
			d.tick()
		}
	}
	w.followOutsideWrites()
	w.watchOutboxes()
	if w.now%promiseCheckedEvery == 0 {
		w.checkPromises()
	}
	w.after(tickEvery, w.tick)
}

func (w *World) after(delay time.Duration, do func()) {
	w.count++
	heap.Push(&w.agenda, appointment{at: w.now + delay, number: w.count, do: do})
}

// wait lets time pass, and stops early at a broken promise.
func (w *World) wait(d time.Duration) {
	end := w.now + d
	for atOnce := 0; w.record.Err() == nil && w.agenda[0].at <= end; atOnce++ {
		next := heap.Pop(&w.agenda).(appointment)
		if next.at > w.now {
			atOnce = 0
		} else if atOnce > spinLimit {
			w.record.Fail(fmt.Errorf("%w: something keeps making work for itself", check.ErrWaited))
		}
		w.now = next.at
		next.do()
	}
	w.now = end
}

// waitFor lets time pass until there is no complaint, and gives the last one if that takes too long.
func (w *World) waitFor(limit time.Duration, complaint func() error) error {
	for start := w.now; w.record.Err() == nil; w.wait(tickEvery + (w.now-start)/4) {
		err := complaint()
		if err == nil {
			break
		}
		if w.now-start > limit {
			return fmt.Errorf("after %s: %w", limit, err)
		}
	}
	return w.record.Err()
}

// upTo draws a delay that is usually far below its limit.
func (w *World) upTo(limit time.Duration) time.Duration {
	share := w.dice.Float64()
	return time.Duration(share * share * share * float64(limit))
}

func (w *World) clock(offset time.Duration) clock.Now {
	return clock.Now{Wall: epoch*1000 + (w.now + offset).Milliseconds(), Mono: w.now + time.Hour}
}

func (w *World) logf(format string, args ...any) {
	if w.log != nil {
		fmt.Fprintf(w.log, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

var digestTable = crc64.MakeTable(crc64.ECMA)

// Digest sums every message that has been delivered. Two plays of one story have the same.
func (w *World) Digest() uint64 { return w.digest }
