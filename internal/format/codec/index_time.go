package codec

import "lifeboat/internal/model/event"

// What an entry's time, less its author's skew, is measured from.
const (
	fromUsualTime = iota // the latest time or, inside a run, the author's own last one
	fromOtherTime        // the other of those two
	fromStamp            // the previous stamp
	timeBases
)

const (
	phaseMs = 125
	phases  = 24 // from a second before the previous stamp to two after it
	hourMs  = 3600_000
)

// A timeCoder codes the authors' clocks and the server's. An author's entries often come in a batch, whose times
// run apart from those of the entries around it. So only the first of a run sets the time for the next author.
type timeCoder struct {
	latest    int64 // the time, less its skew, of the last entry that had a different author from the one before
	lastStamp int64
	gaps      [2]gapCoder // outside a run, and inside one
	ticked    [phases]odds
	ticks     [2]tree
}

type gapCoder struct {
	base         int
	usual, other [timeBases]odds // by the last base
	trees        [timeBases]tree
}

// startClocks codes a time and a stamp to measure the first entry's from.
func (x *indexCoder) startClocks(e *event.Entry) {
	var t tree
	x.latest = x.integer(&t, e.Time-x.plan.skews[e.ID.OfBoot()])
	if x.stamped {
		x.lastStamp = x.near(&t, e.Stamped, x.latest/1000)
	}
}

func (x *indexCoder) time(t int64, a *author) int64 {
	g := &x.gaps[one(x.inRun)]
	bases := [timeBases]int64{x.latest, a.time, x.lastStamp * 1000}
	if x.inRun {
		bases[fromUsualTime] = a.time
		bases[fromOtherTime] = x.latest
	}
	base := fromUsualTime
	if !x.decoding {
		base = nearest(t-a.skew, bases)
	}
	switch {
	case x.flag(&g.usual[g.base], base == fromUsualTime):
		g.base = fromUsualTime
	case x.flag(&g.other[g.base], base == fromOtherTime):
		g.base = fromOtherTime
	default:
		g.base = fromStamp
	}
	a.time = x.near(&g.trees[g.base], t-a.skew, bases[g.base])
	if !x.inRun {
		x.latest = a.time
	}
	return a.time + a.skew
}

// nearest leaves fromUsualTime only for a base that is far closer.
func nearest(t int64, bases [timeBases]int64) int {
	best := fromUsualTime
	least := distanceBits(t-bases[fromUsualTime]) - 3
	for base := fromOtherTime; base < timeBases; base++ {
		if n := max(distanceBits(t-bases[base]), 10); n < least {
			best = base
			least = n
		}
	}
	return best
}

// stamp codes the server's time, which is likelier to have moved on the further the entry's has run past it.
func (x *indexCoder) stamp(stamp, time int64) int64 {
	ahead := time - x.lastStamp*1000
	switch {
	case !x.flag(&x.ticked[min(max(ahead/phaseMs+1000/phaseMs, 0), phases-1)], stamp != x.lastStamp):
	case ahead >= 0 && ahead < hourMs:
		x.lastStamp = x.near(&x.ticks[0], stamp, max(x.lastStamp+1, time/1000))
	default:
		x.lastStamp = x.near(&x.ticks[1], stamp, x.lastStamp)
	}
	return x.lastStamp
}
