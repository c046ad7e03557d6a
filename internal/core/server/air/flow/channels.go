package flow

import (
	"math"
	"time"
)

const (
	// useMemory is about how long the measure of use looks back.
	useMemory = 100 * time.Millisecond
	// So many seconds of airtime in a second are more than one channel and a poor estimate of its speed can explain.
	// A count that falls to the second number is dropped.
	provesSeveral = 1.2
	keepsSeveral  = 1.1
	// Senders land on channels by chance, so it takes over two for each channel after the first to leave few empty.
	sendersForFirst = 2
	sendersForOther = 2.8
	spareOnPath     = 1.15
	// Several channels are believed in for so much of each one's airtime after the last sign of them.
	believedFor = 500 * time.Millisecond
	// The count of channels fades over so much of each one's airtime.
	countMemory = 4 * time.Second
	// No access point serves more phones than this. Most give up at about 250.
	mostOnChannel = 300
	// A phone whose bytes cost up to so many times the pace has a channel to itself.
	unhinderedWithin = 1.4

	// A count under this may come of a pace that was timed too slow. It is checked by keeping to one sender for a
	// moment, soon after it is first believed, and then less often.
	beyondDoubt = 2.5
	checkFor    = 130 * time.Millisecond
	firstCheck  = 400 * time.Millisecond
	lastCheck   = 5 * time.Second
	// The pace counts channels only if it is within this of the best phone's cost. It includes others' small messages,
	// which take about so much of the air at the least.
	crediblePace = 1.7
	leastOthers  = 0.08

	// A look has room for so many senders, and lasts so long. Looks come often when the pacer has just become busy.
	lookingSenders = 1.3
	lookFor        = 250 * time.Millisecond
	lookEarly      = time.Second
	lookLate       = 4 * time.Second
)

// channels is the evidence of how many there are. No phone can say which access point it is on. But one channel
// carries at most a second of airtime in a second, so the airtime that arrives in a second counts the busy ones.
// Until that is more than one, the pacer keeps to one sender, and now and then looks for more by trying three.
type channels struct {
	pace       float64       // nanoseconds a byte of a phone that has a channel to itself, or zero
	timedAlone bool          // the pace has been checked while one phone was sending
	arrived    float64       // bytes, fading over useMemory
	at         time.Duration // when they were last added to
	peak       float64       // the most of them lately, or zero if there may be only one channel
	count      float64       // how many channels that took
	least      float64       // how many the phones in reach must have between them, or zero if one may do
	doubt      time.Duration // each one's airtime since the last sign of several
	check      time.Duration // when the next check of the count begins
	checkEvery time.Duration
	began      time.Duration // when the pacer last stopped being idle
}

// An arrival is the bytes of one request.
type arrival struct {
	bytes      float64       // a slow phone's count as the fast ones that they displace
	cost       float64       // the least nanoseconds that a byte is believed to take
	spread     time.Duration // from the first to the last
	unhindered bool          // its phone seems to have a channel to itself
	contested  bool          // another phone was sending, so a second channel could have shown
}

// timeBytes learns what it can of a phone's speed, and of the number of channels.
func (p *Pacer) timeBytes(now time.Duration, r *Request, spread time.Duration) {
	l := r.link
	senders := p.senders()
	a := arrival{bytes: float64(r.bytes), spread: spread, contested: senders > 1}
	if r.bytes >= leastTimed {
		// Unlike a spread, this time cannot flatter a phone for long: what one request gains, the next loses.
		could := max(r.asked+p.paths.trip(l), l.finished)
		seen := max(float64(max(now-could, spread))/float64(r.bytes), leastCost)
		l.timed = now
		if !r.unready {
			l.seen.add(r.bytes, seen)
		}
		floor := 0.0
		if l.seen.sure() && !p.Slow(l) {
			p.channels.timePace(l.seen.cost, senders == 1)
			floor = min(p.channels.pace*2/3, 2*l.cost)
		}
		p.measure(l, r.bytes, p.lessChatter(now, r, spread), senders, floor)
		a.unhindered = seen < unhinderedWithin*max(p.channels.pace, p.good)
	}
	// The pace errs high in a crowd, and the best phone's cost errs low.
	a.cost = p.channels.pace * (1 - leastOthers)
	if !p.channels.timedAlone || a.cost > crediblePace*p.good {
		a.cost = p.good
	} else if p.good > slowFactor*ample {
		a.cost = min(a.cost, 1.1*p.good) // such a radio sends few packets at once, so its spreads are true
	}
	l.finished = now
	if p.Slow(l) {
		a.bytes = float64(min(r.airtime, spread)) / a.cost
	}
	p.channels.note(now, a)
}

// senders is how many phones have requests in flight.
func (p *Pacer) senders() int {
	links := map[*Link]bool{}
	for _, r := range p.requests {
		links[r.link] = true
	}
	return len(links)
}

// timePace takes the mean cost of a phone's bytes, and that of its last request. Other senders can only raise those,
// so the pace is the lowest mean. It moves the other way only while one phone is sending.
func (c *channels) timePace(mean float64, alone bool) {
	c.timedAlone = c.timedAlone || alone
	if c.pace == 0 || mean < c.pace {
		c.pace = mean
	} else if alone {
		c.pace = min(mean, c.pace*1.003)
	}
}

// note counts the channels anew.
//
// Speeds may have been timed in a crowd, so that one channel seems to be several. But the count falls as soon as a
// better speed is seen, as in a check. A burst can seem so too, but then no phone stays unhindered once more senders
// are let in, and the belief runs out.
func (c *channels) note(now time.Duration, a arrival) {
	c.arrived = c.arrived*fade(now-c.at) + a.bytes*fade(a.spread/2)
	c.at = now
	if c.several() && a.contested {
		each := time.Duration(a.bytes * a.cost / c.count)
		c.doubt += each
		c.peak *= 1 - float64(each)/float64(countMemory)
	}
	channelsFor := func(bytes float64) float64 { return bytes * a.cost / float64(useMemory) }
	if channelsFor(c.arrived) > provesSeveral && a.unhindered || channelsFor(c.arrived) > beyondDoubt {
		c.doubt = 0
		c.peak = max(c.peak, c.arrived)
	}
	if c.peak > 0 && (c.doubt > believedFor || channelsFor(c.peak) < keepsSeveral) {
		c.began = now
		c.peak = 0
	}
	if !c.several() {
		c.checkEvery = firstCheck
		c.check = now + firstCheck
	} else if now > c.check+checkFor || c.count > beyondDoubt {
		c.checkEvery = min(4*c.checkEvery, lastCheck)
		c.check = now + c.checkEvery
	}
	c.count = max(channelsFor(c.peak), c.least)
}

// allowFor takes the number of phones that are in reach. Thousands of them each have only a little to send, and are
// mostly not yet timed. A look would then never fill one channel, and so never find a second.
func (c *channels) allowFor(phones int) {
	c.least = 0
	if phones >= 2*mostOnChannel {
		c.least = float64(phones / mostOnChannel)
	}
}

func fade(age time.Duration) float64 { return math.Exp(-float64(max(age, 0)) / float64(useMemory)) }

func (c *channels) several() bool { return c.count > 0 }

func (c *channels) checking(now time.Duration) bool {
	return c.several() && now > c.check && now <= c.check+checkFor
}

// looking reports whether a look is under way. It is lengthened by the round trip.
func (c *channels) looking(now, trip time.Duration) bool {
	busyFor := now - c.began
	switch {
	case c.several():
		return false
	case busyFor < lookLate:
		return busyFor%lookEarly < 2*lookFor+trip
	}
	return busyFor%lookLate < lookFor+trip
}

// senders is how many phones may have requests in hand, and how many paths may be full. More than fill the paths would
// only queue, but a few more are needed for the count to grow.
func (c *channels) senders(now, trip time.Duration) (inHand, onPath float64) {
	switch {
	case c.checking(now):
		return 1, 1
	case c.several():
		return sendersForFirst + sendersForOther*(c.count-1), c.count * spareOnPath
	case c.looking(now, trip):
		return lookingSenders, spareOnPath
	}
	return 1, 1
}
