package phone

import (
	"errors"
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// An audit reads about this much at each tick, so that the phone stays quick for its user. Checking a signature takes
// as long as reading auditOverhead.
const (
	auditBytes    = 1 << 20
	auditOverhead = 16 << 10
)

// A rehearsal is a second link, inside the real one, to a blank server that only asks for history. A rebuild asks only
// a few of the phones that hold a page, so each phone also reads through its own part.
type rehearsal struct {
	id      uint32
	link    *link
	relayed [][]byte // to be sent

	// What the audit has yet to read, and has found.
	runs        []runstore.Item
	shares      []share.Item
	lostEntries event.Spans
	lostShares  map[share.Block]bool
	audited     bool
}

// onRehearsal takes the messages of a rehearsal, and reports whether it was one. They must not pass for signs of the
// real server's life, or the phone would stop pinging it.
func (p *Phone) onRehearsal(now clock.Now, m wire.Message) bool {
	if !p.link.welcomed {
		return false
	}
	switch m := m.(type) {
	case *wire.Rehearse:
		p.beginRehearsal(now, m)
	case *wire.Relay:
		if r := p.rehearsal; r != nil && r.id == m.Link {
			p.onRelay(now, m.Data)
		}
	default:
		return false
	}
	return true
}

func (p *Phone) beginRehearsal(now clock.Now, m *wire.Rehearse) {
	p.rehearsal = nil
	if len(m.Spans) == 0 {
		return
	}
	r := &rehearsal{id: m.Link, lostShares: map[share.Block]bool{}}
	for _, it := range p.runStore.Items() {
		if m.Spans.Overlaps(it.Span) && p.onDuty(it) {
			r.runs = append(r.runs, it)
		}
	}
	for _, it := range p.shares.Items() {
		if m.Spans.Overlaps(it.Block.Span) {
			r.shares = append(r.shares, it)
		}
	}
	p.inRehearsal(r, func() error {
		p.Connected(now, nil)
		return p.out.Hangup
	})
}

// onRelay lets through only what reads the phone. The proof is good for the real server alone, which could otherwise
// pass for this phone elsewhere.
func (p *Phone) onRelay(now clock.Now, data []byte) {
	server := *p.link.server
	p.inRehearsal(p.rehearsal, func() error {
		m, err := wire.Decode(data)
		switch m := m.(type) {
		case *wire.Challenge:
			if m.Cert != server || m.Term != 0 {
				return errors.New("that is no rehearsal of this server's")
			}
			return p.handshake(now, m)
		case *wire.AskRoster, *wire.Ask, *wire.AskSymbols, *wire.Read:
			return p.handshake(now, m)
		}
		return err
	})
}

// inRehearsal runs a step on the rehearsal's link, and relays what it sends. An error ends only the rehearsal.
func (p *Phone) inRehearsal(r *rehearsal, step func() error) {
	live := p.link
	send := p.out.Send
	recovered := p.faults.recovered // the real server has yet to be told
	toldFree := p.pruning.toldFree
	p.link = r.link
	p.out.Send = nil

	err := step()

	r.link = p.link
	for _, data := range p.out.Send {
		r.relay(data)
	}
	p.link = live
	p.out.Send = send
	p.out.Hangup = nil
	p.faults.recovered = recovered
	p.pruning.toldFree = toldFree
	p.rehearsal = nil
	if err == nil {
		p.rehearsal = r
	}
	if r.link != nil && r.link.reportDue { // a read has found damage
		live.reportDue = true
		r.link.reportDue = false
	}
}

func (r *rehearsal) relay(data []byte) {
	r.relayed = append(r.relayed, wire.Encode(&wire.Relay{Link: r.id, Data: data}))
}

// reportToRehearsal follows a report to the real server, since a sync may have released what the rehearsal would ask for.
func (p *Phone) reportToRehearsal(now clock.Now) {
	if r := p.rehearsal; r != nil && r.link.server != nil {
		p.inRehearsal(r, func() error {
			if report := p.nextReport(now, false); report.Inventory != nil {
				p.send(report)
			}
			return nil
		})
	}
}

// tickRehearsal goes on with the audit, unless someone is waiting for a write.
func (p *Phone) tickRehearsal(now clock.Now) {
	r := p.rehearsal
	if r == nil {
		return
	}
	r.link.forgetAnswers(now)
	if r.audited || p.link.unanswered > 0 {
		return
	}
	for spent := 0; spent < auditBytes && len(r.runs)+len(r.shares) > 0; {
		spent += p.auditNext(r) + auditOverhead
	}
	if len(r.runs)+len(r.shares) == 0 && r.link.server != nil {
		r.audited = true
		r.relay(wire.Encode(&wire.Audit{Entries: r.lostEntries.Len(), Shares: len(r.lostShares)}))
	}
}

// auditNext checks one run or share, unless it has been released meanwhile, and returns its size.
func (p *Phone) auditNext(r *rehearsal) int {
	if len(r.runs) > 0 {
		it := r.runs[0]
		r.runs = r.runs[1:]
		if slices.ContainsFunc(p.runStore.InPage(it.Span.Page()), func(held runstore.Item) bool { return held.Key == it.Key }) {
			p.checkRun(it)
		}
		return it.Size
	}
	it, held := p.shares.Find(r.shares[0].Block)
	r.shares = r.shares[1:]
	if held {
		p.checkShare(it)
	}
	return it.Size
}

// noteLostRun counts a run that has failed a read, if a rehearsal is under way and others rely on the phone for it.
func (p *Phone) noteLostRun(it runstore.Item) {
	if r := p.rehearsal; r != nil && p.onDuty(it) {
		r.lostEntries = r.lostEntries.Union(it.Carries().Intersect(p.state.Duty))
	}
}

func (p *Phone) noteLostShare(it share.Item) {
	if r := p.rehearsal; r != nil {
		r.lostShares[it.Block] = true
	}
}

// drainRehearsal puts its messages behind the real link's.
func (p *Phone) drainRehearsal() {
	if r := p.rehearsal; r != nil {
		p.out.Send = append(p.out.Send, r.relayed...)
		r.relayed = nil
	}
}
