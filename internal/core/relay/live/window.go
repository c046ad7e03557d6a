package live

import (
	"time"

	"lifeboat/internal/format/wire"
)

// A relay has only a window of bytes on their way to its subscribers. On a slow channel, posts then wait here, where they
// join into larger and cheaper batches, and not in the channel's queues, where first copies would wait behind them.
//
// An acknowledgement takes a turn on the air. All batches cross one channel, so only some ask for one, and each of those
// stands for all that were sent since the last.
//
// All that a relay sends a member waits for the window: posts, calls, tables and the answer to a Watch. Nearly all that a
// member sends follows from one of those. So the window bounds the view's whole load, in both directions.
//
// A hub halves its window while first copies are held up. Each acknowledgement opens it again, and most if it is prompt, since that
// shows the air to have no queue.

const (
	// windowBytes keeps a cell's subscribers fed at a round trip of 0.45 s.
	windowBytes = 160 << 10
	halveEvery  = 400 * time.Millisecond
	promptAck   = 200 * time.Millisecond
	opensIn     = 60 * time.Second // by time alone
	// The air has a queue once round trips take this much longer than the least. That least grows by one part in so many of its age.
	queuedFor      = 50 * time.Millisecond
	leastTripFades = 500
	cellPhones     = 200
	// A turn on the air takes as long as so many bytes.
	turnBytes = 450
	// About so many are taken by an entry of a table, by a call with its answer, and by the topics that follow the answer to a new subscriber.
	entryBytes  = 16
	callBytes   = 90
	topicsBytes = 3 << 10
	// A batch asks to be acknowledged once so many bytes have been sent in all, or to its own peer, since one last did.
	// The first is more while the window is wide.
	ackEvery     = 6 << 10
	ackPeerEvery = 16 << 10
	// A relay that sends less than this a second is not what fills a channel, so it needs no window. It may save up for a
	// burst, which links that are only slow to answer would otherwise hold up.
	quietRate  = 16 << 10
	quietBurst = 192 << 10
	// In a jam even that rate holds up first copies, so it is this many times less. What still goes shows when the jam is over.
	jamFactor = 8
	// A peer holds up the others no longer once it has taken this long, or a batch that was sent this much later has been
	// acknowledged. It has most likely left reach.
	ackWithin   = 2 * time.Second
	overtakenBy = 200 * time.Millisecond
)

type window struct {
	inFlight  int           // the bytes that the awaited acknowledgements stand for
	unasked   int           // those that have been sent since one was last asked for
	crossedTo time.Duration // when the latest batch that has been acknowledged was sent
	// quietAt is when all that has been sent would have crossed at quietRate. It is never much more than a burst ahead.
	quietAt time.Duration

	trip, leastTrip time.Duration // of acknowledged batches, smoothed
	leastTripAt     time.Duration // by Time.Running

	crowded  bool          // as of the last Step, the hub had no server and many members
	closed   int           // how much of it is, at closedAt
	closedAt time.Duration // by Time.Running
	halvedAt time.Duration // likewise
}

const quietBurstLasts = quietBurst * time.Second / quietRate

// A flight is one peer's part in the window.
type flight struct {
	awaited bool
	askedAt time.Duration // by Time.Running
	bytes   int           // what its acknowledgement stands for
	unasked int
}

func (v *View) onNextPosts(f *feed) {
	v.window.crossedTo = max(v.window.crossedTo, f.flight.askedAt)
	if f.flight.awaited {
		v.noteAck(v.time.Running-f.flight.askedAt, f.flight.bytes)
	}
	f.flight, f.pulled = flight{unasked: f.flight.unasked}, true
}

// noteAck opens or closes the window by how long some bytes took to be acknowledged.
func (v *View) noteAck(took time.Duration, bytes int) {
	v.noteTrip(took)
	switch size := v.windowSize(); {
	case took < promptAck:
		v.setWindow(size + bytes/2)
	case took < 2*promptAck && !v.congested: // the hub's own processor may be what is slow
		v.setWindow(size + bytes/8)
	case took > ackWithin/2 && !v.onServer: // this may only be a slow link; a server's queue is of charts, which are to yield to posts
		v.setWindow(max(size-bytes, min(size, v.wholeWindow()/3)))
	}
}

func (v *View) measureWindow() {
	v.window.inFlight = 0
	for _, p := range v.peers {
		for _, f := range []*flight{&p.feed.flight, &p.pull} {
			if f.awaited && f.askedAt > max(v.time.Running-ackWithin, v.window.crossedTo-overtakenBy) {
				v.window.inFlight += f.bytes
			}
		}
	}
	if v.congested && !v.skipping() && v.time.Running-v.window.halvedAt >= halveEvery {
		v.setWindow(min(v.windowSize(), v.window.inFlight) / 2)
		v.window.halvedAt = v.time.Running
	}
}

// startSlowly is for a hub at which a crowd is about to subscribe, on a channel that nobody has measured.
func (v *View) startSlowly() {
	v.setWindow(windowBytes / 6)
	v.window.quietAt = v.time.Now + quietBurstLasts
}

func (v *View) setWindow(size int) {
	v.window.closed, v.window.closedAt = max(v.wholeWindow()-size, 0), v.time.Running
}

// windowSize may be nothing. The relay still sends at quietRate, or at a part of that in a jam.
func (v *View) windowSize() int {
	whole := v.wholeWindow()
	opened := int(float64(whole) * min(float64(v.time.Running-v.window.closedAt)/float64(opensIn), 1))
	return max(whole-max(v.window.closed-opened, 0), 0)
}

func (v *View) wholeWindow() int { return windowBytes * (1 + len(v.peers)/cellPhones) }

// Narrowed reports whether the window has lately had to give most of its room to first copies.
func (v *View) Narrowed() bool { return 5*v.windowSize() < v.wholeWindow() }

// Backlogged reports whether posts are taking all the air that they may, so that anything less pressing should wait.
func (v *View) Backlogged() bool {
	belowRate := v.window.quietAt < v.time.Now+quietBurstLasts
	return v.hub && !v.skipping() && !belowRate && v.window.inFlight >= v.windowSize()
}

// jammed reports whether first copies may need the whole channel: they are many, they are late, and batches are slow too.
func (v *View) jammed() bool { return v.congested && v.busy && v.window.trip > 2*promptAck }

// quiet reports whether the relay has lately sent too little to matter.
func (v *View) quiet() bool { return v.skipping() || v.window.quietAt < v.time.Now+quietBurstLasts/2 }

// HasAirToSpare reports whether a hub may send what can wait: whether its batches are crossing about as quickly as they ever have.
func (v *View) HasAirToSpare() bool {
	w := &v.window
	return v.hasRoomForBacklog() && (v.quiet() || w.trip <= v.leastTrip()+queuedFor)
}

// leastTrip rises slowly, so that a relay whose links have become slower for good does not wait for ever.
func (v *View) leastTrip() time.Duration {
	return v.window.leastTrip + (v.time.Running-v.window.leastTripAt)/leastTripFades
}

func (v *View) noteTrip(took time.Duration) {
	w := &v.window
	if w.trip == 0 {
		w.trip, w.leastTrip = promptAck, promptAck
	}
	if w.trip += (min(took, ackWithin) - w.trip) / 8; w.trip < v.leastTrip() {
		w.leastTrip, w.leastTripAt = w.trip, v.time.Running
	}
}

// hasRoomForNews is always true of an author's own posts, which are few. Nor do a hub's subscribers hold up another hub's.
func (v *View) hasRoomForNews(p *peer) bool {
	f := &p.feed
	stalled := f.flight.awaited && f.flight.unasked >= ackPeerEvery
	return !v.hub || !stalled && !v.holdsBack(p)
}

// holdsBack reports whether a member must wait for the window, even for its calls and the answer to its Watch.
func (v *View) holdsBack(p *peer) bool { return !p.feed.all && v.Backlogged() }

// hasRoomForBacklog leaves half of the window for news.
func (v *View) hasRoomForBacklog() bool {
	return !v.hub || v.skipping() || 2*v.window.inFlight < v.windowSize()
}

// count adds to the bytes that the next acknowledgement stands for.
func (v *View) count(f *feed, bytes int) {
	w := &v.window
	w.unasked += bytes
	f.flight.unasked += bytes
	if v.jammed() {
		bytes *= jamFactor
	}
	w.quietAt = min(max(w.quietAt, v.time.Now), v.time.Now+quietBurstLasts) + time.Duration(bytes)*time.Second/quietRate
}

// charge counts a batch that is being sent, and reports whether it asks to be acknowledged.
func (v *View) charge(f *feed, bytes int, called, moreWaits bool) (ask bool) {
	w := &v.window
	v.count(f, bytes+turnBytes)
	every := max(ackEvery, v.windowSize()/12)
	if !called { // its acknowledgement would take a turn of its own
		every = max(ackEvery, v.windowSize()/6)
	}
	due := v.hub && (w.unasked >= every || f.flight.unasked >= ackPeerEvery)
	if f.flight.awaited || !due && !moreWaits {
		return false
	}
	f.flight = flight{awaited: true, askedAt: v.time.Running, bytes: w.unasked}
	w.inFlight, w.unasked = w.inFlight+w.unasked, 0
	return true
}

// acknowledge sends a NextPosts that is owed. A member asks for one only to send more of its own backlog, so that waits
// for room in its hub's window.
func (v *View) acknowledge(p *peer) {
	pulls := v.hub && !v.onServer && p.feed.started && !p.feed.all
	if !p.owesNext || pulls && (!v.active() || !v.hasRoomForBacklog()) {
		return
	}
	if pulls {
		p.pull = flight{awaited: true, askedAt: v.time.Running, bytes: backlogBytes}
		v.window.inFlight += backlogBytes
	}
	p.owesNext = false
	v.cfg.Send(p.Link, &wire.NextPosts{})
}
