package sim

import (
	"errors"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

const spareWaits = 3 * time.Second

// A machine is one server's box. While it runs, it either leads or follows as a spare, by a host's rules.
type machine struct {
	world     *World
	name      string
	id        trust.Server
	disk      *disk
	fileCache *memstore.FileCache
	radio
	offset   time.Duration
	stranger bool

	leader    *leader
	spare     *client
	following *machine
	lastLed   time.Duration // when the one that it follows was last seen leading

	standbyDisk *disk         // its disk, if that was prepared as a standby's
	waiting     bool          // it is a standby that is switched on, and has not been called
	retrying    bool          // it could not read its disk, and tries again as a host does
	calledSince time.Duration // when every phone in its reach last had a server
}

func (w *World) machine(name string) *machine {
	for _, m := range w.machines {
		if m.name == name {
			return m
		}
	}
	m := &machine{world: w, name: name, radio: radio{server: true}}
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) running() bool { return m.leader != nil || m.spare != nil }

// life is the process of a machine that is running.
func (m *machine) life() *process {
	if m.leader != nil {
		return &m.leader.process
	}
	return &m.spare.process
}

// format gives the machine a blank disk, and a key made with a kit.
func (m *machine) format(k *kit) {
	m.waiting = false
	m.id = m.world.newServer(k)
	m.disk = m.world.newDisk(m.name, 0, memstore.New())
	m.fileCache = memstore.NewFileCache()
}

func (m *machine) start() {
	m.retrying = false
	m.waiting = m.standsBy()
	if m.waiting {
		m.world.logf("%s stands by", m.name)
		m.calledSince = m.world.now
	} else if better := m.outrankedBy(m.storedRoster(), peer.Standing{}); better != nil {
		m.follow(better)
	} else {
		m.lead(false)
	}
}

// storedRoster is the roster on the machine's disk, as its server will see it.
func (m *machine) storedRoster() *roster.Roster {
	known := roster.Load(m.disk, m.id.Site)
	known.TrustKit(m.id.Cert.Lineage)
	return known
}

func (m *machine) follow(other *machine) {
	w := m.world
	engine, err := phone.OpenMirror(m.disk, m.id, w.keys)
	m.retrying = errors.Is(err, store.ErrUnreadable)
	if m.retrying {
		return
	}
	w.logf("%s follows %s", m.name, other.name)
	m.spare = w.newClient(m.name, must(engine, err), m.disk, &m.radio, &m.offset)
	m.following = other
	m.lastLed = w.now
}

// stop ends the server's role. In a crash its connections hang.
func (m *machine) stop(crash bool) {
	m.retrying = false
	m.waiting = false
	if l := m.leader; l != nil {
		l.ended = true
		m.leader = nil
		if !crash {
			l.closeAll()
		}
	}
	if c := m.spare; c != nil {
		if !crash {
			c.hangUp()
		}
		c.ended = true
		c.link = nil
		m.spare = nil
	}
}

func (m *machine) die(destroyed bool) {
	m.world.logf("%s dies", m.name)
	m.stop(true)
	m.disk.crash()
	m.fileCache.Crash(m.world.dice)
	if destroyed {
		m.disk.truth.Destroy()
		m.disk = nil
	}
}

// tick reviews the role only now and then, so that two servers can lead side by side for a while.
func (m *machine) tick() {
	w := m.world
	review := w.dice.IntN(4) == 0
	switch {
	case m.waiting:
		m.awaitCall()
	case m.retrying:
		m.start()
	case !m.running() || m.life().paused > 0:
	case m.spare != nil && review && m.phonesAreStranded():
		m.stop(false)
		m.lead(false)
		m.leader.staysUntil = w.now + strandedFor
	case m.leader != nil && review && w.now >= m.leader.staysUntil && m.outrankedBy(m.leader.core.Roster(), m.leader.ownStanding()) != nil,
		m.spare != nil && review && w.now-m.lastLed > spareWaits:
		m.stop(false)
		m.start()
	case m.leader != nil:
		m.leader.tick()
	case m.spare != nil:
		if m.hears(m.following, m.spare.engine.Roster()) {
			m.lastLed = w.now
			m.spare.dial(m.following.leader)
		}
		m.spare.tick()
	}
}

// hears reports whether another machine answers that it is leading, and may be believed.
func (m *machine) hears(other *machine, known *roster.Roster) bool {
	return other != m && other.leader != nil && other.leader.paused == 0 && !m.stranger && !other.stranger && other.disk.full == 0 &&
		m.world.reaches(&m.radio, &other.radio) && !known.Shuns(other.id.Cert)
}

func (m *machine) outrankedBy(known *roster.Roster, own peer.Standing) (best *machine) {
	for _, other := range m.world.machines {
		if m.hears(other, known) && (other.id.Cert.Lineage.Changes() > m.id.Cert.Lineage.Changes() || other.leader.standing().Outranks(own)) {
			best = other
			own = other.leader.standing()
		}
	}
	return best
}

// leaders is the servers that take phones now.
func (w *World) leaders(strangers bool) (leaders []*leader) {
	for _, m := range w.machines {
		if m.leader != nil && (strangers || !m.stranger) {
			leaders = append(leaders, m.leader)
		}
	}
	return leaders
}

// chief is the server that an operator would go to: the one in the highest term. It is nil if none is stamping.
func (w *World) chief() (chief *leader) {
	for _, l := range w.leaders(false) {
		if l.core.Term() != 0 && l.paused == 0 && (chief == nil || l.core.Term() > chief.core.Term()) {
			chief = l
		}
	}
	return chief
}
