package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/scenario"
)

// This file is the links between phones. A site has them if its story says which phones are native.

func init() {
	phoneSteps["phone_isolated"] = func(d *device, l line) { d.world.lasting(l, func(by int) { d.isolated += by }) }
	phoneSteps["phone_cut_from_servers"] = func(d *device, l line) { d.world.lasting(l, func(by int) { d.serverless += by }) }
	phoneSteps["hub_swallows"] = func(d *device, l line) { d.world.lasting(l, func(by int) { d.swallows += by }) }
	phoneSteps["hub_lies"] = func(d *device, l line) { d.world.lasting(l, func(by int) { d.lies += by }) }
	phoneSteps["phone_changes_network"] = (*device).changeNetwork
	phoneSteps["write_long"] = func(d *device, l line) { d.write(d.world.composePadded(l.number("bytes", 0))) }
	siteSteps["copies_settle"] = (*World).copiesSettle
}

// changeNetwork gives a phone another address, and ends its links to other phones with no word to them.
func (d *device) changeNetwork(line) {
	d.network++
	for _, number := range slices.Sorted(maps.Keys(d.app.peers)) {
		d.app.peers[number].receive(nil)
	}
}

// A peerEnd is one phone's end of a link to another.
type peerEnd struct {
	sent   wire.Packer // reads what this end sends
	client *client
	number mesh.Link
	other  *peerEnd
	out    pipe
}

// address is where a device listens. Each disk has its own, so a clone is not taken for its original.
func (d *device) address() string {
	return fmt.Sprint("phone-", d.disk.truth.Number(), "-on-", d.network)
}

func (d *device) chosenBy(selector string) bool {
	n := slices.Index(d.world.phones, d)
	return selector != "" && n >= 0 && slices.Contains(must(scenario.ParseSelector(selector)).List(len(d.world.phones)), n)
}

// tendPeers does what a host does as its phone starts, sleeps, wakes and changes its network.
func (d *device) tendPeers() {
	w := d.world
	if w.native == "" {
		return
	}
	c := d.app
	if c.address != d.address() {
		c.address = d.address()
		if d.chosenBy(w.native) {
			c.engine.Mesh().Listening([]string{c.address}, d.chosenBy(w.powered))
		}
	}
	c.engine.Mesh().SetEnabled(w.clock(d.offset), d.offline == 0 && !d.sleeps())
	d.tendScreen()
}

// actOnPeers carries out what the mesh has asked for, once the disk is synced.
func (c *client) actOnPeers(out mesh.Output) {
	for _, dial := range out.Dial {
		c.dialPeer(dial)
	}
	for _, send := range out.Send {
		if end := c.peers[send.Link]; end != nil {
			end.send(send.Data)
		}
	}
	for _, number := range out.Close {
		if end := c.peers[number]; end != nil {
			delete(c.peers, number)
			end.out.send(nil)
		}
	}
	if out.Discover {
		c.discoverHubs()
	}
}

func idle(out mesh.Output) bool {
	return len(out.Dial)+len(out.Send)+len(out.Close) == 0 && !out.Discover
}

func (w *World) peersReach(a, b *client) bool {
	return a.radio.isolated+b.radio.isolated == 0 && w.reaches(a.radio, b.radio)
}

func (c *client) discoverHubs() {
	for _, d := range c.world.living() {
		if other := d.app; other.paused == 0 && c.world.peersReach(c, other) && other.engine.Mesh().Advertises() {
			c.engine.Mesh().Discovered([]wire.Hub{other.engine.Mesh().Self()})
		}
	}
	c.fed()
}

// dialPeer hangs if nothing is in reach at the address.
func (c *client) dialPeer(dial mesh.Dial) {
	w := c.world
	i := slices.IndexFunc(w.phones, func(d *device) bool { return d.app != nil && slices.Contains(dial.Addresses, d.app.address) })
	if i < 0 || !w.peersReach(c, w.phones[i].app) {
		return
	}
	hub := w.phones[i].app
	near, far := &peerEnd{client: c, number: dial.Link}, &peerEnd{client: hub}
	near.join(far)
	far.join(near)
	binding := fmt.Append(nil, w.dice.Uint64())
	hub.whenAwake(func() {
		far.number = hub.engine.Mesh().Accepted(w.clock(*hub.offset), binding)
		hub.peers[far.number] = far
		hub.fed()
	})
	c.peers[near.number] = near
	c.engine.Mesh().Opened(w.clock(*c.offset), near.number, binding)
	c.fed()
}

func (e *peerEnd) join(other *peerEnd) {
	from, to := e.client, other.client
	w := from.world
	e.other = other
	e.out = pipe{
		world: w, radio: from.radio,
		stuck:     func() bool { return !w.peersReach(from, to) || to.radio.deaf > 0 },
		abandoned: func() bool { return from.ended || to.ended },
		deliver:   func(data []byte) { to.whenAwake(func() { other.receive(data) }) },
	}
}

func (e *peerEnd) receive(data []byte) {
	c := e.client
	w := c.world
	if data == nil {
		delete(c.peers, e.number)
		c.engine.Mesh().Closed(w.clock(*c.offset), e.number)
	} else {
		if w.log != nil {
			w.logf("%s => %s %s", e.other.client.name, c.name, describePeer(must(wire.Decode(data))))
		}
		c.engine.Mesh().Receive(w.clock(*c.offset), e.number, data)
	}
	c.fed()
}

// send puts a message on the link, as a faulty hub would change it if the sender is one. It goes unpacked, so that
// one can be changed or lost without harm to the next.
func (e *peerEnd) send(data []byte) {
	if wire.IsPacked(data) {
		data = wire.Encode(must(e.sent.Decode(data)))
	}
	faults := e.client.radio
	if faults.swallows+faults.lies+faults.garbled == 0 {
		e.out.send(data)
		return
	}
	dice := e.client.world.dice
	message := must(wire.Decode(bytes.Clone(data)))
	switch m := message.(type) {
	case *wire.Forwards:
		if faults.swallows+faults.lies > 0 {
			e.answerInPlaceOfHolder(m)
			return
		}
		for _, f := range m.Parts {
			f.Part.Data[dice.IntN(len(f.Part.Data))] ^= 1 << dice.IntN(8)
		}
	case *wire.Posts:
		if faults.garbled > 0 && len(m.Signatures) > 0 {
			m.Signatures[dice.IntN(len(m.Signatures))] ^= 1 << dice.IntN(8)
		}
	case *wire.Replies:
		if faults.swallows > 0 {
			return
		}
	}
	e.out.send(wire.Encode(message))
}

// answerInPlaceOfHolder has a hub tell itself, and so the authors, that a holder has what it was never sent.
func (e *peerEnd) answerInPlaceOfHolder(batch *wire.Forwards) {
	answer := &wire.Replies{}
	for _, f := range batch.Parts {
		answer.Replies = append(answer.Replies, wire.Reply{
			Member: f.Member, Holder: e.other.client.disk.truth.Enrolment, Parcel: f.Part.Parcel, Got: f.Part.Size, Proof: make([]byte, 16),
		})
	}
	e.client.after(tickEvery, func() { e.receive(wire.Encode(answer)) })
}

func describePeer(m wire.Message) string {
	switch m := m.(type) {
	case *wire.PeerHello, *wire.PeerProof, *wire.Roster:
		return fmt.Sprintf("%T", m)
	case *wire.Offer:
		return fmt.Sprintf("%T of parcel %d, from %d of %d, to %x", m, m.Part.Parcel, m.Part.Offset, m.Part.Size, m.To)
	case *wire.Posts:
		return fmt.Sprintf("%T of %d, %d fresh, after %d; ack: %v, current: %v", m, len(m.Signatures)/64, m.Fresh, m.Read, m.Ack, m.Current)
	case *wire.Forwards:
		return fmt.Sprintf("%T of %d", m, len(m.Parts))
	}
	return fmt.Sprintf("%T %+v", m, m)
}
