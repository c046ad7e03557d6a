package chatter

import (
	"sync"
	"time"
)

// framing is about what WebSocket and TLS add to a message.
const framing = 28

// An account shares the airtime of one direction of a link among its messages. A turn on the air can carry several, and
// those that cross together share it by their lengths.
type account struct {
	meter   *Meter
	way     Way
	inbound bool
	airtime func() time.Duration // so far

	mu       sync.Mutex
	shared   time.Duration // of the airtime
	together []Row         // the latest messages, whose airtime has not been shared
	arrived  time.Duration // the airtime when the first of them was read
}

// open charges what the link has taken so far to its handshake.
func (a *account) open() {
	a.shared = a.airtime()
	a.arrived = a.shared
	a.meter.add(Row{Way: a.way, Kind: Link, AirS: a.shared.Seconds()})
}

// written counts a message that has yet to cross. So any new airtime is that of those before it.
func (a *account) written(m Message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.share(a.airtime())
	a.count(m)
}

// read counts a message that has crossed. So any new airtime is its own, and that of those which came with it.
func (a *account) read(m Message) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := a.airtime(); now > a.arrived {
		a.share(a.arrived)
		a.arrived = now
	}
	a.count(m)
}

// settle shares the airtime so far, but for that of a message which has yet to be read.
func (a *account) settle() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.inbound {
		a.share(a.arrived)
	} else {
		a.share(a.airtime())
	}
}

func (a *account) count(m Message) {
	a.meter.Count(a.way, m.Kind, len(m.Data))
	a.together = append(a.together, Row{Way: a.way, Kind: m.Kind, Bytes: int64(len(m.Data) + framing)})
}

func (a *account) share(upTo time.Duration) {
	if upTo <= a.shared || len(a.together) == 0 {
		return
	}
	var bytes int64
	for _, row := range a.together {
		bytes += row.Bytes
	}
	for _, row := range a.together {
		a.meter.add(Row{Way: row.Way, Kind: row.Kind, AirS: (upTo - a.shared).Seconds() * float64(row.Bytes) / float64(bytes)})
	}
	a.shared = upTo
	a.together = a.together[:0]
}
