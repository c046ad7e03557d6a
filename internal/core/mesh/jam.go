package mesh

import "time"

// When the channel is full, every hub and holder looks bad to every phone at once. Each remedy for a bad one costs air:
// a search, a handshake, a new crew, a new subscription. And phones that scatter over many hubs no longer share batches,
// so the channel would stay full for good. So a phone that finds answers late, and not absent, stays where it is.
const (
	// An answer that takes this long, to a holder and back, shows a jam.
	jamAnswer = 2 * slowAnswer
	// Answers that have been late for this long are the way of this network, and no reason to put anything off.
	longestJam = time.Minute
	// In a jam, a message may wait this long for each phone that shares the channel.
	jamPerPhone = 50 * time.Millisecond
)

// A jam is a spell of late answers, by Mesh.running.
type jam struct{ since, until time.Duration }

// noteLag takes the time that one answer took. The estimate rises at once, and falls by halves.
func (m *Mesh) noteLag(took time.Duration) {
	m.author.lag = max(took, m.author.lag/2)
	m.noteJam(took)
}

// noteJam starts or prolongs a jam, if an answer was late enough to show one.
func (m *Mesh) noteJam(took time.Duration) {
	if took < jamAnswer || m.site.phones < busyMembers {
		return
	}
	if m.running >= m.jam.until {
		m.jam.since = m.running
	}
	m.jam.until = max(m.jam.until, m.running+min(lagFactor*took, presentEvery/2))
}

func (m *Mesh) channelFull() bool { return m.running < min(m.jam.until, m.jam.since+longestJam) }

// jammed reports whether the phone has a hub, and should make do with it for now.
func (m *Mesh) jammed() bool { return m.channelFull() && m.hasHub() }

// longestQueue is how long to wait for a message that a jam may be holding up. A small site cannot fill its channel.
func (m *Mesh) longestQueue() time.Duration {
	if m.site.phones < busyMembers {
		return 0
	}
	return min(m.perPhone(jamPerPhone), handshakeTimeout)
}

// queueing is how much longer than usual an answer may take.
func (m *Mesh) queueing() time.Duration {
	if m.running < m.jam.until {
		return m.author.lag + m.perPhone(jamPerPhone)
	}
	return m.author.lag
}
