// Package flow paces transfers over a shared radio channel whose rate is not known. It keeps just enough airtime
// in flight to fill the channel, so that a live write never finds a long queue.
package flow

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// queueTarget is how much longer than an idle round trip the quickest of the last few grants should take.
	// A queue delays them all, and a busy phone or host only some.
	queueTarget  = 20 * time.Millisecond
	gentleTarget = 8 * time.Millisecond
	fewGrants    = 6
	minLimit     = 12 << 10
	startLimit   = 32 << 10
	maxLimit     = 8 << 20
	// Grants wait in the channel's queue too. If they are few they pass it together, and the channel then idles
	// until they are answered.
	grantsInWindow = 7
	minGrant       = 2 << 10
	maxGrant       = 256 << 10
	probeGrant     = 4 << 10 // for a phone whose speed is not known
	probeWeight    = 4       // it may be slow
	// fairShare is the most that one transfer has in flight while others could use the room. Phones may be on
	// different channels, and only many senders keep them all busy.
	fairShare = 32 << 10
	memory    = 200 * time.Millisecond
	// On a link that delays messages by this much, a late chunk makes a phone look slow, and transfers to the phone
	// never correct that. At its full weight, one grant to it would close the window for a whole round trip.
	unevenLink   = 200 * time.Millisecond
	unevenWeight = 2 // three of the least grants then fit the smallest window
)

// A Window is the airtime in flight, counted in bytes at the speed of a typical phone. The zero value is ready.
type Window struct {
	// Channels is a guess at how many separate channels the phones are on; zero is one. The limit then grows until
	// the quickest of that many grants in a row has met a queue, since one busy channel says nothing of the rest.
	Channels int
	// Gentle keeps the queue shorter, and lets the channel idle more.
	Gentle bool

	samples   []time.Duration // how long the last few grants took
	limit     float64
	latency   time.Duration // of recent grants
	typical   float64       // nanoseconds a byte
	transfers []*Transfer
	paths

	granted  time.Duration // when the last grant was made
	answered time.Duration // when the newest grant that has brought anything was made
	arrived  time.Duration // when the last chunk came
	recent   float64       // airtime that has arrived, fading over the span called memory
}

// A Transfer is one message on its way up or down.
type Transfer struct {
	speed    *Speed
	size     int // Unknown if it is coming up
	left     int // not yet granted; negative until the sender has said
	grants   []grant
	began    time.Duration
	progress time.Duration
	shared   bool // another has run beside it
}

type grant struct {
	left    int
	at      time.Duration
	half    time.Duration // when its first chunk came
	chunks  int
	size    int
	opening bool // its time includes the sender's work to prepare the transfer, so it counts only if it is short
}

// Unknown is the size of a transfer from a phone, which says it with its first chunk.
const Unknown = -1

// Start adds a transfer with a phone whose speed is tracked in the given place.
func (w *Window) Start(now time.Duration, speed *Speed, size int) *Transfer {
	if len(w.transfers) == 0 && now-w.arrived > memory { // the channel may have slowed while it was not being used
		w.limit = min(w.size(), w.start())
	}
	t := &Transfer{speed: speed, size: size, left: size, began: now, progress: now}
	if len(w.transfers) > 0 {
		t.shared, w.transfers[0].shared = true, true
	}
	w.transfers = append(w.transfers, t)
	return t
}

// End removes a transfer, finished or not.
func (w *Window) End(t *Transfer) {
	w.transfers = slices.DeleteFunc(w.transfers, func(u *Transfer) bool { return u == t })
}

// Latency is how long exchanges have been taking.
func (w *Window) Latency() time.Duration { return w.latency }

func (w *Window) size() float64 { return cmp.Or(w.limit, w.start()) }

// start is the limit on a channel that has been idle. A long path holds more, and takes longer to show its rate.
func (w *Window) start() float64 { return float64(startLimit * (1 + w.base/longPath)) }

func (w *Window) grantSize() int {
	return min(max(int(w.size())/grantsInWindow, minLimit/3), fairShare/2+int(w.size())/64, maxGrant)
}

// probing reports whether the transfer is coming from a phone that has yet to show its speed.
func (t *Transfer) probing() bool { return t.size == Unknown && !t.speed.sure }

// weight is the airtime that each of a transfer's bytes counts for.
func (w *Window) weight(t *Transfer) float64 {
	switch {
	case t.probing():
		return probeWeight
	case t.speed.sure && t.size != Unknown && t.speed.delay > unevenLink:
		return min(w.Slowness(t.speed), unevenWeight)
	case t.speed.sure:
		return w.Slowness(t.speed)
	}
	return 1
}

func (t *Transfer) inFlight() (n int) {
	for _, g := range t.grants {
		n += g.left
	}
	return n
}

// Quiet is how long the transfer has had something granted and brought nothing.
func (t *Transfer) Quiet(now time.Duration) time.Duration {
	if len(t.grants) == 0 {
		return 0
	}
	return now - t.progress
}

// Overtaken reports whether a later grant has been answered while this transfer's has not. The channel keeps order,
// so then it is the phone that is late, and not the channel that is full.
func (w *Window) Overtaken(t *Transfer) bool { return len(t.grants) > 0 && t.grants[0].at < w.answered }

func (w *Window) overdue() time.Duration { return 100*time.Millisecond + 4*w.latency }

// room leaves out transfers whose phones have gone quiet, so that a sleeping phone does not idle the channel.
func (w *Window) room(now time.Duration) int {
	room := w.size()
	for _, t := range w.transfers {
		if t.Quiet(now) < w.overdue() || !w.Overtaken(t) {
			room -= float64(t.inFlight()) * w.weight(t)
		}
	}
	return int(room)
}

// HasRoom reports whether a grant would fit. While nothing at all arrives it lets one through at doubling intervals,
// to learn whether the phones or the channel are to blame.
func (w *Window) HasRoom(now time.Duration) bool {
	return w.room(now) >= w.grantSize()/2 || now-max(w.granted, w.arrived) > max(w.overdue(), min(w.granted-w.arrived, 2*time.Second))
}

// Grant is how many more bytes of a transfer may be sent now. With greedy set, it may pass its fair share.
func (w *Window) Grant(now time.Duration, t *Transfer, greedy bool) int {
	n := max(minGrant, int(float64(w.grantSize())/w.weight(t)))
	if t.probing() {
		n = probeGrant
	}
	busy := len(t.grants) > 0
	switch {
	case t.left == 0, busy && (t.left == Unknown || t.probing()):
		return 0
	case busy && !greedy && t.inFlight()+n > max(fairShare, 2*n), !w.HasRoom(now):
		return 0
	case t.left != Unknown:
		if t.left < n+n/4 {
			n = t.left
		}
		t.left -= n
	}
	if !busy {
		t.progress = now
	}
	w.granted = now
	t.grants = append(t.grants, grant{left: n, size: n, at: now, opening: t.left == Unknown})
	return n
}

// Arrived notes a chunk of n bytes, after which the sender has so many left (or Unknown, if the receiver says it).
// It reports whether the chunk had been granted.
func (w *Window) Arrived(now time.Duration, t *Transfer, n, left int) bool {
	if len(t.grants) == 0 || n <= 0 || n > t.grants[0].left {
		return false
	}
	g := &t.grants[0]
	g.left -= n
	if t.left == Unknown {
		g.left = min(g.left, max(left, 0))
		t.left = max(left, 0) - g.left
	}
	if g.chunks++; g.chunks == 2 && t.size == Unknown {
		w.measure(t.speed, now-g.half, n, true)
	}
	g.half, t.progress = now, now
	w.recent = w.recent*math.Exp(-float64(max(now-w.arrived, 0))/float64(memory)) + float64(n)*w.weight(t)
	w.answered, w.arrived = max(w.answered, g.at), max(w.arrived, now)
	if g.left == 0 {
		if took := now - g.at; !g.opening || w.clear(took-w.extra(t.speed)) {
			w.adjust(now, took, t.speed, float64(g.size)*w.weight(t))
		}
		t.grants = t.grants[1:]
	}
	// Gaps say nothing of a transfer to a phone, since the answer to one chunk queues behind the next.
	if t.Done() && !t.shared && t.size >= longEnough {
		w.measure(t.speed, now-t.began, t.size, false)
	}
	return true
}

// Done reports whether all of the transfer has arrived.
func (t *Transfer) Done() bool { return t.left == 0 && len(t.grants) == 0 }

// target is how long a grant to the nearest phone should take.
func (w *Window) target() time.Duration {
	if w.Gentle {
		return w.base + w.base/4 + gentleTarget
	}
	return w.base + w.base/4 + queueTarget
}

// clear reports whether a grant met no queue at all, however long the round trip is.
func (w *Window) clear(took time.Duration) bool { return took < w.base+(w.target()-w.base)/4 }

// adjust moves the limit, over one window's worth of grants, part of the way to what would meet the target.
func (w *Window) adjust(now, took time.Duration, s *Speed, cost float64) {
	w.roundTrip(s, took)
	extra := w.extra(s)
	w.samples = append(w.samples[max(0, len(w.samples)+1-max(w.Channels, fewGrants)):], took-extra)
	quickest, target := slices.Min(w.samples), w.target()+extra
	miss := float64(target-extra-quickest) / float64(max(target, quickest+extra))
	if w.clear(quickest) && w.base+extra > longPath/2 {
		miss = 1.2
	} else if w.clear(quickest) {
		miss = max(miss, 0.7)
	}
	w.lookFar(now, s, quickest, extra)
	// It grows only while it is what holds transfers back, and never far beyond what has been getting through.
	if miss < 0 || w.room(now) < int(w.size())/2+int(cost) && w.size() < 2*w.recent*float64(target)/float64(min(memory, 4*target)) {
		w.limit = min(max(w.size()+cost*miss/2, minLimit), maxLimit)
	}
}
