package flow

import (
	"slices"
	"time"
)

// Open apps keep a channel busy with short messages that no pacer asks for. On Wi-Fi all of those that are waiting go between
// two turns of a request, so a fast phone would seem slow. But a slow phone takes a turn for each packet, and a fast one only
// for each aggregate. So no more is excused than a fast phone would have waited.

// The server sees about one part in so many of that airtime. It has timed few of the slow phones, and hears nothing that
// phones say to each other.
const chatterSeen = 3

// chatterSince is the most airtime that those messages may have taken since a request was made.
func (p *Pacer) chatterSince(r *Request) time.Duration { return chatterSeen * (p.chatter - r.chatter) }

// A phone that is found to be slow in a crowd is taken to have 2 Mbit/s, in nanoseconds a byte, unless the crowd cannot explain its spread.
const slowInCrowd = slowestRadio / 2

// lessChatter takes those waits off a spread. It never makes a fast phone seem faster, nor any other seem fast.
func (p *Pacer) lessChatter(now time.Duration, r *Request, spread time.Duration) time.Duration {
	l := r.link
	turns, least := r.bytes/aggregate+1, l.cost
	if !l.Measured() || p.Slow(l) {
		turns, least = r.bytes/packet+1, max(slowInCrowd, 2*p.slowCost())
	}
	firstWait := now - r.asked - spread - p.paths.trip(l) // the request and the answer each waited for a turn
	excused := min(time.Duration(turns)*firstWait, p.chatterSince(r))
	return max(spread-max(excused, 0), min(spread, time.Duration(least*float64(r.bytes-packet))))
}

// The same messages can hold up every request for a second. One that is overtaken has then only been unlucky in its turns, and
// to ask for more history beside it would keep the queue from ever draining.

const (
	waitsKept = 4
	waitsLast = 2 * time.Second
)

// waits is how long the last few long requests waited for those messages between their turns. A late answer would say less,
// since a phone or the server itself may have been busy.
type waits struct {
	latest [waitsKept]time.Duration
	next   int
	at     time.Duration
}

func (w *waits) note(now, wait time.Duration) {
	w.latest[w.next], w.at = wait, now
	w.next = (w.next + 1) % waitsKept
}

// queue is how long all of them waited beyond a turn or two, if there is only one near channel. It is nothing during
// a look for more, which needs several phones to send.
func (p *Pacer) queue(now time.Duration) time.Duration {
	if now-p.waits.at > waitsLast || p.channels.several() || p.channels.looking(now, p.trip()) || p.AnyFar() {
		return 0
	}
	return max(slices.Min(p.waits.latest[:])-p.unit(), 0)
}
