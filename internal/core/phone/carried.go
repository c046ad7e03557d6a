package phone

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/carry"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file is a holder's side of handing other phones' writes to a server.

const (
	// Carried writes take at most one part in so many of the budget. They push out the charts that the phone keeps to read.
	carriedShare = 4
	lockEvery    = 10 * time.Minute
	// A phone that may not read locks all that it carries this often.
	lockAllEvery = 2 * time.Second
)

var errBadRanges = errors.New("ranges of ids that are out of order")

// Carried is the writes that the phone holds for others.
func (p *Phone) Carried() *carry.Store { return p.carried }

// carryLimit is how many bytes those may take. They fit beside the phone's duty and shares, and are not set against the room
// for more of either. A rebuild needs that room to make these very writes safe, and only then are they released.
func (p *Phone) carryLimit() int64 {
	if p.self().Retiring {
		return 0
	}
	return max(1, min(p.cfg.Budget/carriedShare, p.free(event.Span{}))) // even a full phone keeps what it carries
}

// reportCarried tells the server of any change in what the phone carries.
func (p *Phone) reportCarried() {
	l := p.link
	if l.carriedTold == p.carried.Version() {
		return
	}
	if l.carriedTold != 0 || len(p.carried.IDs()) > 0 { // a phone that has sent no list is taken to carry nothing
		p.send(p.carried.Listing())
	}
	l.carriedTold = p.carried.Version()
}

func (p *Phone) onAskCarried(now clock.Now, m *wire.AskCarried) error {
	if !m.IDs.Valid() {
		return errBadRanges
	}
	p.answer(now, m.Read, p.carried.Answer(m.IDs, p.link.carriedKeys))
	return nil
}

// onConvert makes runs of writes that the phone carries, and keeps them as it would copies. It takes all or none: a run
// that it kept without an earlier one would show that some positions exist, and not whose writes they are.
func (p *Phone) onConvert(m *wire.Convert) error {
	copies := &wire.Runs{Runs: m.Earlier, Keep: true}
	find := p.carried.Finder(p.link.carriedKeys)
	for _, outline := range m.Outlines {
		r, err := outline.Fill(find)
		if err != nil {
			p.send(&wire.Ack{Declined: true})
			return nil //nolint:nilerr // the server sends other keepers the writes themselves
		}
		copies.Runs = append(copies.Runs, r)
	}
	return p.onRuns(copies)
}

// onDropCarried takes a release. As with its duty, the phone heeds only the server that has fenced it, or has revoked it.
func (p *Phone) onDropCarried(m *wire.DropCarried) error {
	if !m.IDs.Valid() || slices.ContainsFunc(m.Times, func(t wire.SumOfTimes) bool { return !t.IDs.Valid() }) {
		return errBadRanges
	}
	if p.link.term == p.roster.Highest() || p.link.revoked {
		p.carried.Drop(m.IDs.Minus(p.carried.MarkRivals(m.Times, p.link.carriedKeys)))
	}
	if p.link.revoked {
		p.purging.purgedAt = 0 // or they would stay in its files until the next purge
	}
	return nil
}

// tendCarried locks what has been carried for a day, and reports what has been lost to damage.
func (p *Phone) tendCarried(now clock.Now) {
	if p.carried.TakeDamaged() > 0 {
		p.noteDamage("some writes that this phone carried for others are damaged; their other copies stand")
	}
	since := time.Duration(max(now.Wall-p.lockedAt, p.lockedAt-now.Wall)) * time.Millisecond
	mayRead := p.role.current.Reads()
	if p.carried.Bytes() == 0 || since < lockAllEvery || mayRead && since < lockEvery {
		return
	}
	p.lockedAt = now.Wall
	key, ok := p.roster.HandoverKey()
	openers := carry.Openers{Handover: key}
	if keys := p.Keys(); keys != nil && len(keys.Rescue) > 0 {
		openers.Rescue = &keys.Rescue[len(keys.Rescue)-1].Public
	}
	switch {
	case ok && mayRead:
		p.carried.LockOld(now.Wall, openers, p.cfg.Random)
	case ok:
		p.carried.LockAll(openers, p.cfg.Random)
	}
}
