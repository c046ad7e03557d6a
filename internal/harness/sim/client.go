package sim

import (
	"errors"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// A client hosts one boot of the phone engine, on a phone or on a spare.
type client struct {
	process
	name      string
	engine    *phone.Phone
	radio     *radio
	offset    *time.Duration // of its clock
	stranger  bool
	link      *link
	peers     map[mesh.Link]*peerEnd
	screen    screen
	address   string // where other phones find it
	redialAt  time.Duration
	failures  int
	refused   bool
	syncAsked time.Duration
	syncEnded time.Duration
	impostor  bool          // a stranger that gives an enrolled phone's number as its own
	hangUps   int           // in calms
	deletions int           // its disk's, as of the last batch
	ran       time.Duration // since its start, less any pause
	hindered  bool          // soon after its start, its reads failed or were slow

	toldOffline bool // its engine was last told that the device has no network
}

func (w *World) newClient(name string, engine *phone.Phone, d *disk, r *radio, offset *time.Duration) *client {
	c := &client{process: process{world: w, disk: d}, name: name, engine: engine, radio: r, offset: offset, peers: map[mesh.Link]*peerEnd{}}
	c.screen.shown = map[event.ID]bool{}
	engine.Mesh().View().Topics = topicsOf
	c.drain = c.act
	c.fed()
	return c
}

func (c *client) tick() {
	c.ran += tickEvery
	c.hindered = c.hindered || c.ran < sweepWithin && (c.disk.percent > 0 || c.disk.slowBy > 0)
	c.engine.Tick(c.world.clock(*c.offset))
	c.fed()
}

func (c *client) dial(l *leader) {
	w := c.world
	if c.link != nil || w.now < c.redialAt || !w.reaches(c.radio, &l.machine.radio) {
		return
	}
	k := w.connect(c, l)
	c.link = k
	binding := []byte{byte(w.dice.Uint32()), byte(k.conn)}
	l.whenAwake(func() { l.accept(k, binding) })
	c.engine.Connected(w.clock(*c.offset), binding)
	c.fed()
}

func (c *client) receive(k *link, data []byte) {
	switch {
	case k != c.link:
	case data == nil:
		c.act()
		c.hangUp()
	default:
		c.noteOrders(data)
		c.noteRelease(data)
		c.noteSynced(k, data)
		k.welcomed = k.welcomed || data[0] == welcomeKind
		deletions := c.disk.standing.deletions
		c.engine.Receive(c.world.clock(*c.offset), data)
		if data[0] == eraseKind && c.disk.standing.deletions > deletions && must(wire.Decode(data)).(*wire.Erase).Last {
			c.checkErasure()
		}
		c.fed()
	}
}

func (c *client) hangUp() {
	if k := c.link; k != nil {
		c.world.checkHangUp(k)
		c.link = nil
		c.failures = min(c.failures+1, 4)
		c.redialAt = c.world.now + c.world.upTo(tickEvery<<c.failures)
		k.up.send(nil)
		c.engine.Disconnected(c.world.clock(*c.offset))
	}
}

// act syncs the disk before anything that the engine has said goes out.
func (c *client) act() {
	out := c.engine.Drain(c.world.clock(*c.offset))
	c.showPosts()
	c.checkSleep()
	k := c.link
	if len(out.Send)+len(out.Notices)+len(out.Charts)+len(c.disk.touched) == 0 && out.Hangup == nil && idle(out.Peers) && !c.disk.Dirty() {
		return
	}
	c.disk.endBatch()
	c.noteReports(out.Send)
	c.refused = c.refused || errors.Is(out.Hangup, phone.ErrRefused)
	for _, chart := range out.Charts {
		c.disk.truth.Shown(chart.Entries)
		chart.Entries = c.world.record.Uncaptioned(chart.Entries)
		c.world.record.Fail(c.world.record.InOrder(chart.Entries, doubtOf(chart)))
		c.world.record.Fail(c.checkEarlyAnswer(chart))
	}
	var wards check.Wards
	if len(out.Notices) > 0 {
		wards = wardsOf(c.engine.Roster())
	}
	var act func(synced bool)
	act = func(synced bool) {
		if !synced {
			c.after(2*tickEvery, func() { c.whenSynced(act) })
			c.hangUp()
			return
		}
		if len(out.Warnings) > 0 { // it may have found that a write of its outbox is damaged
			c.noteOutbox()
		}
		c.tell(out.Notices, k, wards)
		c.engine.Told(c.world.clock(*c.offset), out.Notices)
		c.actOnPeers(out.Peers)
		for _, data := range out.Send {
			k.checkUp(data)
			k.up.send(data)
		}
		if out.Hangup != nil && k == c.link {
			c.world.logf("%s hangs up: %v", c.name, out.Hangup)
			c.hangUp()
		}
	}
	c.whenSynced(act)
}

// doubtOf is every author of a chart that is marked. A phone is not told whose order is in doubt.
func doubtOf(chart phone.Chart) (d check.Doubt) {
	for _, e := range chart.Entries {
		if chart.MayLack && chart.Standing != string(server.Rebuilding) {
			d.Phones = append(d.Phones, e.ID.Phone)
		}
	}
	return d
}

// tell gives the record the outbox, which has just been synced, and then what staff are shown.
func (c *client) tell(notices []phone.Notice, k *link, wards check.Wards) {
	if len(notices) > 0 {
		c.noteOutbox()
	}
	for _, n := range notices {
		c.world.logf("%s is told that %s is %s at %s %s", c.name, n.ID, n.State, n.Position, n.Reason)
		if n.State == event.Copied {
			c.world.reach(WriteCopied)
			c.world.record.ToldCopied(n.ID, wards)
			continue
		}
		c.world.record.Told(n.ID, n.State, n.Position)
		if n.State == event.Stamped && k != nil && n.Position.Term == k.leader.term && !k.leader.tiny {
			c.disk.truth.Receipted(n.Position)
		}
	}
}

func (c *client) noteOutbox() {
	c.disk.truth.Outbox(c.engine.OutboxStates())
}
