package codec

import "lifeboat/internal/event"

// What an entry's time, less its author's skew, is measured from.
const (
	fromPrevious = iota
	fromOwn      // its author's previous entry
	fromStamp    // the previous stamp
	timeBases
)

type timeCoder struct {
	skews     map[event.ID]int64 // only when encoding
	skewSizes tree
	time      int64 // the previous entry's, less its skew
	stamp     int64
	lag       int64
	base      int
	usual     [timeBases]odds
	own       [timeBases]odds
	gaps      [timeBases]tree
	ticked    [2 * phases]odds
	ticks     [2]tree
}

const phases = 24

// start codes the first entry's time and stamp, to measure from.
func (x *indexCoder) start(entries []event.Entry) {
	if len(entries) == 0 {
		return
	}
	var t tree
	x.time = x.integer(&t, entries[0].Time-x.skews[event.ID{Phone: entries[0].ID.Phone, Boot: entries[0].ID.Boot}])
	if x.stamped {
		x.stamp = x.near(&t, entries[0].Stamped, x.time/1000)
	}
}

func (x *indexCoder) times(e *event.Entry, a *author) {
	bases := [timeBases]int64{x.time, a.time, x.stamp * 1000}
	base := fromPrevious
	if !x.decoding {
		base = nearest(e.Time-a.skew, bases)
	}
	switch {
	case x.flag(&x.usual[x.base], base == fromPrevious):
		x.base = fromPrevious
	case x.flag(&x.own[x.base], base == fromOwn):
		x.base = fromOwn
	default:
		x.base = fromStamp
	}
	x.time = x.near(&x.gaps[x.base], e.Time-a.skew, bases[x.base])
	a.time, e.Time = x.time, x.time+a.skew
	if !x.stamped {
		return
	}
	// The stamp is likelier to have moved on the further the time has run past it.
	ahead := x.time - x.stamp*1000
	if x.flag(&x.ticked[min(max(ahead/125+8, 0), phases-1)], e.Stamped != x.stamp) {
		if ahead >= 0 && ahead < 3600_000 {
			x.stamp = x.near(&x.ticks[0], e.Stamped, max(x.stamp+1, x.time/1000))
		} else {
			x.stamp = x.near(&x.ticks[1], e.Stamped, x.stamp)
		}
	}
	e.Stamped = x.stamp
}

// nearest leaves fromPrevious only for a base that is far closer.
func nearest(t int64, bases [timeBases]int64) int {
	best, least := fromPrevious, distance(t, bases[fromPrevious])/16
	for base := fromOwn; base < timeBases; base++ {
		if d := distance(t, bases[base]) + 500; d < least {
			best, least = base, d
		}
	}
	return best
}

func distance(a, b int64) uint64 { return uint64(max(a-b, b-a)) }
