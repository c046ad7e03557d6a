package radio

import (
	"math"
	"slices"
	"sort"
	"time"
)

// gather is how long a sender that had nothing queued takes to get on the air, so that messages which are written
// together share a turn. It is taken off the packets' flight, and adds nothing to a round trip.
const gather = 250 * time.Microsecond

// Wifi is what frames cost beyond their bytes. Package scenario's doc gives the values that fit 802.11n.
type Wifi struct {
	Access      time.Duration // for a turn on the air, and again for the TCP acknowledgement that answers it
	SlowAccess  time.Duration // the same for a slow station, which also sends one packet in a turn
	HeaderBytes int           // on each packet
	Collisions  float64       // airtime is multiplied by 1 + Collisions × log2(senders waiting)
	Aggregate   time.Duration // the most airtime that the packets of one turn may take
	DozeAfter   time.Duration // of silence; zero is never
	Beacon      time.Duration // a dozing station is sent nothing until the next multiple of this
}

// A wifi medium gives each direction of each connection its own queue, and serves those in rotation.
type wifi struct {
	*Channel
	Wifi
	epoch time.Time // from which beacons are counted

	ready   []*flow // in the order of their turns
	delayed []delay // by time
}

// A delay holds a flow back, while it gathers its packets or its station dozes.
type delay struct {
	flow  *flow
	until time.Time
}

func (m *wifi) offer(f *flow, now time.Time) {
	station := f.link.station
	until := m.after(now, m.gathering())
	if f.up {
		m.rouse(station, now)
	} else if m.dozes(f, now) {
		until = m.after(now, m.Beacon-now.Sub(m.epoch)%m.Beacon)
	}
	place := sort.Search(len(m.delayed), func(i int) bool { return m.delayed[i].until.After(until) })
	m.delayed = slices.Insert(m.delayed, place, delay{f, until})
}

func (m *wifi) gathering() time.Duration { return min(gather, m.cfg.RTT/2) }

// dozes reports whether the station that a flow leads to is asleep. One that receives is not silent, since it
// acknowledges what it gets.
func (m *wifi) dozes(down *flow, now time.Time) bool {
	station := down.link.station
	hasOtherPackets := m.waiting[station] > len(down.unsent)
	return m.DozeAfter > 0 && m.Beacon > 0 && !hasOtherPackets && now.Sub(station.lastTurn) >= m.DozeAfter
}

// rouse lets through what was being kept for a station, which has woken to send.
func (m *wifi) rouse(station *Station, now time.Time) {
	m.delayed = slices.DeleteFunc(m.delayed, func(d delay) bool {
		kept := !d.flow.up && d.flow.link.station == station && d.until.Sub(now) > gather
		if kept {
			m.ready = append(m.ready, d.flow)
		}
		return kept
	})
}

func (m *wifi) resumes() time.Time {
	if len(m.delayed) == 0 {
		return time.Time{}
	}
	return m.delayed[0].until
}

func (m *wifi) take(at time.Time) *turn {
	for len(m.delayed) > 0 && !m.delayed[0].until.After(at) {
		m.ready = append(m.ready, shift(&m.delayed).flow)
	}
	for len(m.ready) > 0 {
		senders := m.senders()
		f := shift(&m.ready)
		if m.discardIfDead(f) {
			continue
		}
		t := m.fill(f, senders)
		if len(f.unsent) > 0 {
			m.ready = append(m.ready, f)
		}
		return t
	}
	return nil
}

// senders counts the radios that are waiting to send. The access point is one, however many it has packets for.
func (m *wifi) senders() int {
	stations := 0
	accessPoint := 0
	for _, f := range m.ready {
		if f.up {
			stations++
		} else {
			accessPoint = 1
		}
	}
	return stations + accessPoint
}

// fill makes a turn of a flow's first bytes. TCP is a stream, so messages that wait together share packets.
func (m *wifi) fill(f *flow, senders int) *turn {
	t := &turn{flight: m.cfg.RTT/2 - m.gathering()}
	rate := m.rateOf(f.link)
	access := m.Access
	room := m.packetsInTurn(rate) * packetBytes
	if f.link.slowMbitS > 0 {
		access = m.SlowAccess
		room = packetBytes
	}
	bytes := 0
	for len(f.unsent) > 0 && bytes < room {
		m.split(f, room-bytes)
		p := f.nextPacket()
		t.packets = append(t.packets, p)
		bytes += len(p.data)
	}
	seconds := m.hop(bytes, rate, access)
	if f.link.serverHop() {
		seconds += m.hop(bytes, m.cfg.MbitS, m.Access)
	}
	t.airtime = m.contended(seconds * (1 + m.Collisions*math.Log2(float64(senders))))
	return t
}

// packetsInTurn is how many full packets fit in one aggregate.
func (m *wifi) packetsInTurn(mbitS float64) int {
	if mbitS == 0 {
		return sendPackets
	}
	bytes := m.Aggregate.Seconds() * mbitS * 1e6 / 8
	return max(1, int(min(bytes/float64(packetBytes+m.HeaderBytes), sendPackets)))
}

// split cuts a flow's first packet in two, if it has more bytes than there is room for.
func (m *wifi) split(f *flow, room int) {
	if data := f.unsent[0].data; len(data) > room {
		f.unsent[0].data = data[room:]
		f.unsent = slices.Insert(f.unsent, 0, packet{flow: f, data: data[:room]})
		m.waiting[f.link.station]++
	}
}

// hop is the seconds that one turn of so many bytes takes, with its acknowledgement.
func (m *wifi) hop(bytes int, mbitS float64, access time.Duration) float64 {
	seconds := 2 * access.Seconds()
	for left := max(bytes, 1); left > 0; left -= packetBytes {
		seconds += m.crossing(min(left, packetBytes)+m.HeaderBytes, mbitS)
	}
	return seconds
}
