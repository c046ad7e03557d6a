package flow

import (
	"cmp"
	"time"
)

const (
	// awakeFor is the least time that a phone's radio listens after it has sent something.
	awakeFor = 40 * time.Millisecond
	// drowsyAfter leaves time to speak to it before that is over.
	drowsyAfter = 28 * time.Millisecond
	// So many bytes over so long are enough that a busy host cannot have flattered their speed by much.
	sureBytes = 16 << 10
	sureTime  = 30 * time.Millisecond
	// A path is long and uneven if answers take this long to begin, beyond what other traffic and its proved trip explain.
	unevenWait = 100 * time.Millisecond
)

// A Link is what is known of the radio path to one phone. It outlives connections.
type Link struct {
	cost     float64       // nanoseconds a byte, with other senders' turns taken off; or zero
	seen     tally         // the same as it was timed, with nothing taken off
	finished time.Duration // when its last request ended
	timed    time.Duration // when its speed was last measured

	trip time.Duration // the shortest round trip on its present connection
	wait time.Duration // how long its answers take to begin, beyond what is explained; a running mean

	spreads spreads

	shrunk int // how many bytes less than mostRequest its requests may have, since connections have ended in them

	heard    time.Duration // when it last sent anything
	inFlight time.Duration // the airtime of its requests

	crowded   int           // how many of its requests in a row have met others' bytes
	settled   bool          // it has lately had its channel to itself
	restUntil time.Duration // it makes way until then
}

// Measured reports whether anything is known of the link's speed.
func (l *Link) Measured() bool { return l.cost > 0 }

// Distant reports whether no answer on its present connection has been as quick as a local network's.
func (l *Link) Distant() bool { return l.trip > farTrip }

// Awake reports whether the phone's radio is sure to be listening. A dozing one hears nothing until the next beacon.
func (l *Link) Awake(now time.Duration) bool { return l.heard > 0 && now-l.heard < awakeFor }

// Drowsy reports whether a radio that dozes after a brief silence is about to, unless it is asked for something.
func (l *Link) Drowsy(now time.Duration) bool { return l.inFlight == 0 && now-l.heard >= drowsyAfter }

func (l *Link) noteWait(wait time.Duration) { l.wait += (max(wait, 0) - l.wait) / 4 }

// longPath is the least airtime of a request to a phone on a long and uneven path, and zero for any other. Such a path
// proves no round trip, and makes a small request seem slow. A request that outlasts the wait fills the path, and
// is timed truly.
func (l *Link) longPath() time.Duration {
	if l.wait < unevenWait {
		return 0
	}
	return 2 * l.wait
}

// A tally is the mean cost of the last bytes that were timed.
type tally struct{ bytes, cost float64 }

func (t *tally) add(bytes int, cost float64) {
	most := max(sureBytes, 2*float64(sureTime)/cmp.Or(t.cost, cost))
	t.bytes = min(t.bytes+float64(bytes), most)
	t.cost += (cost - t.cost) * min(float64(bytes)/t.bytes, 1)
}

func (t *tally) sure() bool { return t.bytes >= sureBytes && t.bytes*t.cost >= float64(sureTime) }
