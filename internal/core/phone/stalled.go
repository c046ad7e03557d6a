package phone

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// A server can answer and still leave a new write on one phone for long: behind that phone's backlog, or on a slow disk.
// Such a write is copied to other phones meanwhile. One that is only waiting for the air is not, as a copy would wait too.

const (
	// A write is usually safe well within this time, beyond the link's own delay. Copying it takes about as long again.
	stalledAfter = 600 * time.Millisecond
	// It crosses a link to the server, to the keepers and back in about so many round trips.
	roundTripsToSafe = 3
	// A write that is stamped and still not safe after this long is at a site with too few phones awake.
	stampedCopiedFor = 15 * time.Second
	// Of a burst, only the newest writes are watched.
	watchedWrites = 32
)

// newWrites is this boot's last few writes that are not yet safe.
type newWrites struct {
	last   uint32 // the counter of the newest that has been seen
	writes []newWrite
}

type newWrite struct {
	id     event.ID
	madeAt time.Duration // monotonic
}

// stalledWrites names the new writes that are waiting at the server, and those since which it has been silent.
func (p *Phone) stalledWrites(now clock.Now) (s mesh.Stalled) {
	n, next := &p.newWrites, p.outbox.next
	n.last = max(n.last, next.Counter-min(next.Counter, watchedWrites+1))
	for ; n.last+1 < next.Counter; n.last++ {
		n.writes = append(n.writes, newWrite{event.ID{Phone: next.Phone, Boot: next.Boot, Counter: n.last + 1}, now.Mono})
	}
	n.writes = slices.DeleteFunc(n.writes[max(0, len(n.writes)-watchedWrites):], func(w newWrite) bool { return p.outbox.byID[w.id] == nil })
	for _, w := range n.writes {
		pending, age := p.outbox.byID[w.id], now.Mono-w.madeAt
		if p.link == nil || pending.bodySize >= mesh.LargeBody || age <= stalledAfter {
			continue
		}
		if silence := min(age, now.Mono-p.link.heard); p.waitsAtServer(now, pending, age) {
			s.AtServer.Add(w.id)
		} else if pending.state == event.Local && silence > stalledAfter+p.link.queue() {
			s.Unanswered.Add(w.id)
			s.Silence = max(s.Silence, silence)
		}
	}
	return s
}

// queue is how long the air is taken to hold up a write. A rebuild keeps it full, and to turn to a hub with each late
// write would keep it fuller. An app in use seldom pings, so echoes say more of that than lag does.
func (l *link) queue() time.Duration {
	if l.news.Rebuilding {
		return max(l.lag, 2*roundTripsToSafe*l.echo.queued)
	}
	return 0
}

func (p *Phone) waitsAtServer(now clock.Now, w *pending, age time.Duration) bool {
	l := p.link
	onAir := roundTripsToSafe * l.lag
	if l.news.Rebuilding { // its keepers' links are full of history, so a copy gets through sooner unless all the air is
		onAir = l.queue()
	}
	switch {
	case w.state == event.Local && !w.sent: // for a term, or for its turn
		return true
	case w.state == event.Local, w.state == event.Stamped && age < stampedCopiedFor:
		return age > stalledAfter+onAir && !p.Doubtful(now)
	}
	return false
}
