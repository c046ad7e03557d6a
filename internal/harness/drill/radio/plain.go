package radio

import "time"

// A plain medium sends one packet in each turn, from one first-in first-out queue. When that is full, senders wait,
// and take turns to add a packet each.
type plain struct {
	*Channel
	senders []*flow  // those with packets that are not yet in the queue
	queue   []packet // not yet on the air
	queued  int      // bytes in the queue, and on the air
	sending int      // bytes on the air
}

func (m *plain) offer(f *flow, _ time.Time) {
	m.senders = append(m.senders, f)
	m.refill()
}

func (m *plain) resumes() time.Time { return time.Time{} }

func (m *plain) take(time.Time) *turn {
	m.queued -= m.sending
	m.sending = 0
	m.refill()
	if len(m.queue) == 0 {
		return nil
	}
	p := shift(&m.queue)
	m.sending = p.size()
	seconds := m.crossing(p.size(), m.rateOf(p.flow.link))
	if p.flow.link.serverHop() {
		seconds += m.crossing(p.size(), m.cfg.MbitS)
	}
	return &turn{packets: []packet{p}, airtime: m.contended(seconds), flight: m.cfg.RTT / 2}
}

// refill lets senders into the queue by turns.
func (m *plain) refill() {
	for len(m.senders) > 0 && (m.queued == 0 || m.queued+m.senders[0].unsent[0].size() <= m.cfg.QueueBytes) {
		f := shift(&m.senders)
		if m.discardIfDead(f) {
			continue
		}
		p := f.nextPacket()
		m.queue = append(m.queue, p)
		m.queued += p.size()
		if len(f.unsent) > 0 {
			m.senders = append(m.senders, f)
		}
	}
}
