package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

var (
	planKind    = wire.Encode(&wire.Plan{})[0]
	welcomeKind = wire.Encode(&wire.Welcome{})[0]
	ackKind     = wire.Encode(&wire.Ack{})[0]
	proofKind   = wire.Encode(&wire.Proof{})[0]
	eraseKind   = wire.Encode(&wire.Erase{})[0]

	keptElsewhereKind = wire.Encode(&wire.KeptElsewhere{})[0]
)

// noteOrders tells the record what a server has let a phone drop, and notes what else it has asked of it.
func (c *client) noteOrders(data []byte) {
	if data[0] == planKind {
		plan := must(wire.Decode(data)).(*wire.Plan)
		c.disk.truth.Released(plan.Keep, plan.Release)
		c.disk.truth.ReleasedSymbols(plan.DropOthers)
		for _, trim := range plan.Trims {
			c.disk.truth.ReleasedSymbols(trim.Spans)
			c.world.reach(SymbolsReleased)
		}
	}
	if data[0] == eraseKind {
		erase := must(wire.Decode(data)).(*wire.Erase)
		if c.disk.truth.ReleasedSymbols(erase.Release); erase.Last {
			c.disk.truth.MayRetire()
		}
	}
	if data[0] == keptElsewhereKind {
		c.disk.truth.KeptElsewhere(must(wire.Decode(data)).(*wire.KeptElsewhere).Positions)
	}
	if data[0] == convertKind {
		c.world.reach(Converted)
	}
	if data[0] == takenKind {
		c.world.reach(AuthorSpared)
	}
	if data[0] == askSymbolsKind {
		c.world.reach(SymbolsFetched)
	}
	if data[0] == setClockKind {
		set := must(wire.Decode(data)).(*wire.SetClock)
		c.world.outvoted = c.world.outvoted || (time.Duration(set.Verdict.Correction)*time.Millisecond+*c.offset).Abs() > time.Minute
	}
	if data[0] == welcomeKind {
		c.disk.standing.obeyed = c.link.leader
	}
}

// noteUndertakings tells the record what a phone says that it will keep. That ends an earlier release, even if the
// phone still had the run and so stores nothing.
func (c *client) noteUndertakings(data []byte) {
	if data[0] != ackKind {
		return
	}
	for _, held := range must(wire.Decode(data)).(*wire.Ack).Runs {
		if held.Kept {
			c.disk.truth.Released(held.Span, nil)
			c.checkNamedBefore(held.Span.Hull().Last())
		}
	}
}

// checkNamedBefore holds a keeper to invariant 3, as a receipt does an author. A holder makes its runs itself, so no
// message shows what it has been given.
func (c *client) checkNamedBefore(at event.Position) {
	if k := c.link; k != nil && at.Term == k.leader.term && !k.leader.tiny && c.world.reached[Converted] {
		c.disk.truth.Receipted(at)
	}
}

// checkUp watches what a phone undertakes, and what it says to a server that was not made with the kit.
func (k *link) checkUp(data []byte) {
	k.client.noteUndertakings(data)
	k.checkKit(data)
	if k.leader.machine.stranger && !k.client.stranger {
		k.world.record.Fail(check.SaysNothing(k.client.name, k.leader.machine.name, must(wire.Decode(data))))
	}
}

// checkDown watches what a server says to strangers, and to phones that it took as revoked all through a batch.
func (l *leader) checkDown(out server.Output) {
	for _, k := range l.links {
		member, _ := l.core.Roster().Member(k.client.disk.truth.Enrolment)
		k.shunned = k.revoked && member.Revoked
		k.revoked = member.Revoked
	}
	for _, s := range slices.Concat(out.Urgent, out.Durable) {
		if k := l.links[s.Conn]; k != nil && s.Data != nil && (k.shunned || k.client.stranger) && !l.machine.stranger {
			l.world.record.Fail(check.SaysNothing(l.machine.name, k.client.name, must(wire.Decode(s.Data))))
		}
	}
}

// tamper flips a bit in some of the signed history that crosses a garbled link. The rest is TLS's to protect.
func (k *link) tamper(p *pipe, data []byte) []byte {
	if k.client.impostor && data != nil && data[0] == proofKind {
		proof := must(wire.Decode(data)).(*wire.Proof)
		proof.Phone = k.world.phones[0].id
		proof.Join = nil
		return wire.Encode(proof)
	}
	if k.client.radio.garbled == 0 || data == nil {
		return data
	}
	var target []byte
	m := must(wire.Decode(bytes.Clone(data)))
	switch m := m.(type) {
	case *wire.Ask:
		k.asks[m.Read.Transfer] = true
	case *wire.AskSymbols:
		k.asks[m.Read.Transfer] = true
	case *wire.Chunk:
		if p == &k.up && k.asks[m.Transfer] {
			target = m.Data
		}
	case *wire.Runs:
		if len(m.Runs) > 0 {
			target = m.Runs[0].Data[k.world.dice.IntN(len(m.Runs[0].Data))]
		}
	case *wire.Roster:
		if len(m.Pieces) > 0 {
			target = m.Pieces[0].Records[0]
		}
	}
	if dice := k.world.dice; len(target) > 0 && dice.IntN(2) == 0 {
		target[dice.IntN(len(target))] ^= 1 << dice.IntN(8)
		return wire.Encode(m)
	}
	return data
}

func (k *link) logMessage(p *pipe, data []byte) {
	if k.world.log == nil {
		return
	}
	arrow := "<-"
	text := "closed"
	if p == &k.up {
		arrow = "->"
	}
	if data != nil {
		text = describe(must(wire.Decode(data)))
	}
	if text != "" {
		k.world.logf("%s %s %s#%d %s", k.client.name, arrow, k.leader.machine.name, k.conn, text)
	}
}

func describe(m wire.Message) string {
	switch m := m.(type) {
	case *wire.Ping:
		return ""
	case *wire.Hello, *wire.Challenge, *wire.Chart, *wire.Roster:
		return fmt.Sprintf("%T", m)
	case *wire.Proof:
		return fmt.Sprintf("%T %x %v", m, m.Boots, m.Roster)
	case *wire.Welcome:
		return fmt.Sprintf("%T %s", m, m.Term)
	case *wire.Submit:
		return fmt.Sprintf("%T of %d", m, m.Count)
	case *wire.Report:
		return fmt.Sprintf("%T %+v %+v", m, *m, m.Inventory)
	case *wire.Chunk:
		if whole, _ := new(wire.Assembly).Add(m); whole != nil {
			return fmt.Sprintf("%T %d: %s", m, m.Transfer, describe(whole))
		}
		return fmt.Sprintf("%T %d, %d from %d of %d", m, m.Transfer, len(m.Data), m.From, m.Size)
	case *wire.Shares:
		return describeShares(m, m.Shares)
	case *wire.Symbols:
		return describeShares(m, m.Shares)
	case *wire.Carried:
		return fmt.Sprintf("%T of %d stretches, and %d in a bundle", m, len(m.Stretches), len(m.Bundle.Stretches))
	case *wire.Convert:
		return fmt.Sprintf("%T as %s", m, describe(&wire.Runs{Runs: m.Earlier, Outlines: m.Outlines, Keep: true}))
	case *wire.Sample:
		return fmt.Sprintf("%T of %d bytes", m, len(m.Symbol))
	case *wire.Runs:
		text := fmt.Sprintf("%T receipt %v keep %v", m, m.Receipt, m.Keep)
		for _, r := range m.Runs {
			text += fmt.Sprintf(" %v/%07b", r.Seal.Span(), r.Parts())
		}
		for _, outline := range m.Outlines {
			text += fmt.Sprintf(" %v/outline", outline.Seal.Span())
		}
		return text
	}
	return fmt.Sprintf("%T %+v", m, m)
}

func describeShares(m wire.Message, shares []share.Share) string {
	text := fmt.Sprintf("%T", m)
	for _, s := range shares {
		text += fmt.Sprintf(" %v/%04x/%d×%d", s.Block.Span, s.Block.Seal>>48, s.Block.Layer, len(s.Symbols)/max(1, s.Width))
	}
	return text
}
