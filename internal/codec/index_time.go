package codec

import "lifeboat/internal/event"

// What an entry's time, less its author's skew, is measured from.
const (
	fromPrevious = iota
	fromOwn      // its author's previous entry
	fromStamp    // the previous stamp
	timeBases
)

const (
	phaseMs = 125
	phases  = 24 // from a second before the previous stamp to two after it
	hourMs  = 3600_000
)

// A timeCoder codes the authors' clocks and the server's.
type timeCoder struct {
	latest     int64 // the previous entry's time, less its skew
	lastStamp  int64
	base       int
	usual, own [timeBases]odds // by the previous base
	gaps       [timeBases]tree
	ticked     [phases]odds
	ticks      [2]tree
}

// startClocks codes a time and a stamp to measure the first entry's from.
func (x *indexCoder) startClocks(e *event.Entry) {
	var t tree
	if x.latest = x.integer(&t, e.Time-x.plan.skews[authorOf(e.ID)]); x.stamped {
		x.lastStamp = x.near(&t, e.Stamped, x.latest/1000)
	}
}

func (x *indexCoder) time(t int64, a *author) int64 {
	bases := [timeBases]int64{x.latest, a.time, x.lastStamp * 1000}
	base := fromPrevious
	if !x.decoding {
		base = nearest(t-a.skew, bases)
	}
	switch {
	case x.flag(&x.usual[x.base], base == fromPrevious):
		x.base = fromPrevious
	case x.flag(&x.own[x.base], base == fromOwn):
		x.base = fromOwn
	default:
		x.base = fromStamp
	}
	x.latest = x.near(&x.gaps[x.base], t-a.skew, bases[x.base])
	a.time = x.latest
	return x.latest + a.skew
}

// nearest leaves fromPrevious only for a base that is far closer.
func nearest(t int64, bases [timeBases]int64) int {
	best, least := fromPrevious, distanceBits(t-bases[fromPrevious])-3
	for base := fromOwn; base < timeBases; base++ {
		if n := max(distanceBits(t-bases[base]), 10); n < least {
			best, least = base, n
		}
	}
	return best
}

// stamp codes the server's time, which is likelier to have moved on the further the entry's has run past it.
func (x *indexCoder) stamp(stamp int64) int64 {
	ahead := x.latest - x.lastStamp*1000
	switch {
	case !x.flag(&x.ticked[min(max(ahead/phaseMs+1000/phaseMs, 0), phases-1)], stamp != x.lastStamp):
	case ahead >= 0 && ahead < hourMs:
		x.lastStamp = x.near(&x.ticks[0], stamp, max(x.lastStamp+1, x.latest/1000))
	default:
		x.lastStamp = x.near(&x.ticks[1], stamp, x.lastStamp)
	}
	return x.lastStamp
}
