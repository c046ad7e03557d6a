// Package missed gets a phone the records that a server saved after its last sync, once that server has gone. Their
// authors no longer post them, and an app that lacks one must doubt every dose.
//
// They come as the runs that the server sealed, so the phone that passes them on need not be trusted. A phone asks its
// hub. A hub that lacks them asks the other phones that it is linked to, one at a time, and keeps what it gets.
//
// Like the rest of the core, an Exchange has no socket, file, clock or goroutine.
//
// Its invariants:
//  1. A phone has one request on its way at a time, and keeps only the last request of each peer.
//  2. Only a hub asks on another's behalf, and only for a member. So no request goes round in a circle.
//  3. A phone gives no faster than a fixed rate, and nothing while first copies need the air.
//  4. Peers that have nothing to give are asked ever more seldom.
//
// # Limits
//
// These bound promise 12 in docs/internals/promises.md.
//
//   - An app that missed saved records gets them from its hub, at 256 kB a second for all who ask, and doubts every dose
//     meanwhile. It goes on doubting, and says why, if no phone in touch has them, or if a later server than its last has saved
//     any.
//   - An app whose syncs were late gets other wards' records only when a screen or a form needs them, the newest first. Until
//     they have come, it says that it has only part of the chart.
//   - Of the records from before an app's first sync, and of a patient who has come back, it gets only those among the site's
//     last 32,768.
//   - A late app gets a chart's newest 512 doses and 512 other records, and 2,048 each of blood and of arrivals and departures.
//     It says when there were more.
package missed

import (
	"slices"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	bytesPerSecond = 256 << 10 // about a tenth of a channel
	// A phone's want lasts this long after it was last stated, and a peer has this long to answer.
	wantLasts    = 10 * time.Second
	answerWithin = 5 * time.Second
	mostSpans    = 256 // in a request
	// When no peer has had any, they are all asked again after a pause, which doubles.
	firstPause, longestPause = 2 * time.Second, 2 * time.Minute
)

// A Phone is the rest of the engine, as far as an Exchange needs it.
type Phone interface {
	// Lacks gives those of some positions whose entries the phone does not hold, and has room for.
	Lacks(event.Spans) event.Spans
	// RunsOf gives the first runs that it holds over some positions, in about one message's bytes.
	RunsOf(event.Spans) []run.Run
	// KeepRuns stores those that a server of the site sealed.
	KeepRuns([]run.Run)
}

// A Link numbers one connection to another phone.
type Link uint64

// A Peer is a phone that may read, at the other end of a link.
type Peer struct {
	Link  Link
	IsHub bool // this phone dialled it
}

// An Exchange is one boot's asking and giving.
type Exchange struct {
	phone Phone
	send  func(Link, wire.Message)

	own, forMembers want
	forWard         want
	requests        []request // the peers', the oldest first
	paidUntil       time.Duration

	asked    Link // zero unless an answer is awaited
	askedAt  time.Duration
	answered bool
	sought   event.Spans // what was lacking at the last look
	lacking  []Link      // the peers that gave none of that
	pause    time.Duration
	resumeAt time.Duration
}

type want struct {
	positions event.Spans
	until     time.Duration
}

func (w want) at(now time.Duration) event.Spans {
	if now >= w.until {
		return nil
	}
	return w.positions
}

type request struct {
	from Peer
	of   event.Spans
}

// New makes an Exchange that wants nothing.
func New(phone Phone, send func(Link, wire.Message)) *Exchange {
	return &Exchange{phone: phone, send: send}
}

// Want says which positions the app lacks. It must be said again for as long as that holds.
func (x *Exchange) Want(now time.Duration, positions event.Spans) {
	x.own = want{positions: positions, until: now + wantLasts}
}

// WantForWard is Want, for positions that the phone is to hold in case of a raid.
func (x *Exchange) WantForWard(now time.Duration, positions event.Spans) {
	x.forWard = want{positions: positions, until: now + wantLasts}
}

func (x *Exchange) wanted(now time.Duration) event.Spans {
	return x.own.at(now).Union(x.forWard.at(now)).Union(x.forMembers.at(now))
}

// Receive takes an AskMissed or a Missed.
func (x *Exchange) Receive(from Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.AskMissed:
		x.requests = slices.DeleteFunc(x.requests, func(r request) bool { return r.from.Link == from.Link })
		x.requests = append(x.requests, request{from: from, of: m.Of})
	case *wire.Missed:
		if len(x.sought) > 0 { // a late answer is as good
			x.phone.KeepRuns(slices.DeleteFunc(m.Runs, func(r run.Run) bool { return !x.sought.Overlaps(r.Seal.Span()) }))
		}
		x.answered = x.answered || from.Link == x.asked
	}
}

// Step sends whatever is due. The peers are in the order in which to ask them. While busy, the air has none to spare.
func (x *Exchange) Step(now time.Duration, peers func() []Peer, busy bool) {
	if busy || len(x.requests)+len(x.wanted(now)) == 0 {
		return
	}
	linked := peers()
	x.give(now, linked)
	x.ask(now, linked)
}

func (x *Exchange) give(now time.Duration, peers []Peer) {
	for ; len(x.requests) > 0 && x.paidUntil <= now; x.requests = x.requests[1:] {
		r := x.requests[0]
		if !slices.Contains(peers, r.from) {
			continue
		}
		answer := &wire.Missed{Runs: x.phone.RunsOf(r.of)}
		x.send(r.from.Link, answer)
		x.paidUntil = now + time.Duration(bytesIn(answer.Runs))*time.Second/bytesPerSecond
		if lacked := x.phone.Lacks(r.of); len(lacked) > 0 && !r.from.IsHub {
			all := x.forMembers.at(now).Union(lacked)
			x.forMembers = want{positions: all[max(len(all)-mostSpans, 0):], until: now + 2*longestPause}
		}
	}
}

func bytesIn(runs []run.Run) (bytes int) {
	for _, r := range runs {
		for _, data := range r.Data {
			bytes += len(data)
		}
	}
	return bytes
}

func (x *Exchange) ask(now time.Duration, peers []Peer) {
	lacked := x.phone.Lacks(x.wanted(now))
	linked := slices.ContainsFunc(peers, func(p Peer) bool { return p.Link == x.asked })
	if x.asked != 0 && linked && !x.answered && now-x.askedAt < answerWithin {
		return
	}
	if x.asked != 0 && len(x.sought.Minus(lacked)) == 0 {
		x.lacking = append(x.lacking, x.asked)
	}
	if x.asked = 0; len(lacked.Minus(x.sought)) > 0 {
		x.lacking, x.pause, x.resumeAt = nil, 0, 0
	}
	x.sought = lacked
	next := slices.IndexFunc(peers, func(p Peer) bool { return !slices.Contains(x.lacking, p.Link) })
	switch {
	case len(lacked) == 0:
		x.own, x.forMembers = want{}, want{}
	case now < x.resumeAt || len(peers) == 0:
	case next < 0:
		x.pause = min(max(2*x.pause, firstPause), longestPause)
		x.lacking, x.resumeAt = nil, now+x.pause
	default:
		x.asked, x.askedAt, x.answered = peers[next].Link, now, false
		x.send(x.asked, &wire.AskMissed{Of: lacked[:min(len(lacked), mostSpans)]})
	}
}
