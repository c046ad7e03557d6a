package tally

import (
	"maps"
	"math"
	"slices"
	"sync"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

// Waits counts writes by how long they waited, in tenths of a second, rounded up.
type Waits map[int]int

func (w Waits) add(seconds float64) { w[int(math.Ceil(max(0, seconds)*10))]++ }

// Percentile is the wait, in seconds, that so many percent of the writes did not exceed. With no writes it is 0.
func (w Waits) Percentile(percent int) float64 {
	total := 0
	for _, count := range w {
		total += count
	}
	rank := (total*percent + 99) / 100
	for _, tenths := range slices.Sorted(maps.Keys(w)) {
		if rank -= w[tenths]; rank <= 0 {
			return float64(tenths) / 10
		}
	}
	return 0
}

// An Outage says how the writes fared that were due between the death of a site's first server and the start of its next.
type Outage struct {
	Waits    Waits `json:"waits,omitempty"`    // until each was copied, or the outage ended
	Uncopied int   `json:"uncopied,omitempty"` // writes that were not copied by then
	Stranded int   `json:"stranded,omitempty"` // phones that wrote, and had nothing copied by then
}

// Add counts another group of phones in.
func (o *Outage) Add(other Outage) {
	if o.Waits == nil {
		o.Waits = Waits{}
	}
	for tenths, count := range other.Waits {
		o.Waits[tenths] += count
	}
	o.Uncopied += other.Uncopied
	o.Stranded += other.Stranded
}

// A CopyTimer is a Diary that also times the copies of an outage's writes. It is safe for concurrent use.
type CopyTimer struct {
	*Diary
	endT float64                 // the outage lasts from the scenario's time 0 until this
	real func(t float64) float64 // turns the scenario's time into real seconds

	mu      sync.Mutex
	waits   Waits
	waiting map[event.ID]float64 // when each uncopied write was due, in the scenario's time
	served  map[event.PhoneID]bool
}

// NewCopyTimer times an outage that ends at the scenario's time endT.
func NewCopyTimer(diary *Diary, endT float64, realS func(t float64) float64) *CopyTimer {
	return &CopyTimer{Diary: diary, endT: endT, real: realS, waits: Waits{}, waiting: map[event.ID]float64{}, served: map[event.PhoneID]bool{}}
}

// Wrote notes a write that a phone took.
func (c *CopyTimer) Wrote(line workload.Event, id event.ID, refusal error, timed bool) {
	c.Diary.Wrote(line, id, refusal, timed)
	if refusal == nil && line.T >= 0 && line.T < c.endT {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.waiting[id] = line.T
	}
}

// Told notes what a phone showed its user at time t.
func (c *CopyTimer) Told(t float64, notices []phone.Notice) {
	c.Diary.Told(t, notices)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range notices {
		if due, waits := c.waiting[n.ID]; waits && n.State == event.Copied && t < c.endT {
			c.waits.add(c.real(t) - c.real(due))
			c.served[n.ID.Phone] = true
			delete(c.waiting, n.ID)
		}
	}
}

// Outage sums the outage up, once it is over.
func (c *CopyTimer) Outage() Outage {
	c.mu.Lock()
	defer c.mu.Unlock()
	waits := maps.Clone(c.waits)
	stranded := map[event.PhoneID]bool{}
	for id, due := range c.waiting {
		waits.add(c.real(c.endT) - c.real(due))
		if !c.served[id.Phone] {
			stranded[id.Phone] = true
		}
	}
	return Outage{Waits: waits, Uncopied: len(c.waiting), Stranded: len(stranded)}
}
