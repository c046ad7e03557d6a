package phone

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/relay/stretchstore"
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

	retryProofEvery = 10 * time.Second

	// A holder takes several batches a second while a server is slow, and that reviews its whole list at each change. So after a
	// list with more than shortListing ranges, the next waits this long for each.
	shortListing   = 32
	relistPerRange = 5 * time.Millisecond
	longestRelist  = time.Second
)

var errBadRanges = errors.New("ranges of ids that are out of order")

// Carried is the writes that the phone holds for others.
func (p *Phone) Carried() *stretchstore.Store { return p.carried }

// carryLimit is how many bytes those may take. They fit beside the phone's duty and shares, and are not set against the room
// for more of either. A rebuild needs that room to make these very writes safe, and only then are they released.
func (p *Phone) carryLimit() int64 {
	if p.self().Retiring {
		return 0
	}
	return max(1, min(p.cfg.Budget/carriedShare, p.free(event.Span{}))) // even a full phone keeps what it carries
}

// reportCarried tells the server of any change in what the phone carries.
func (p *Phone) reportCarried(now clock.Now) {
	l := p.link
	if l.carriedTold == p.carried.Version() || now.Mono < l.relistAt {
		return
	}
	if ranges := len(p.carried.IDs()); ranges > shortListing {
		l.relistAt = now.Mono + min(time.Duration(ranges)*relistPerRange, longestRelist)
	}
	if l.carriedTold != 0 || len(p.carried.IDs()) > 0 { // a phone that has sent no list is taken to carry nothing
		list := *p.carried.Listing()
		list.IDs, list.Spread = slices.Clone(list.IDs), slices.Clone(list.Spread) // the store goes on changing its own
		p.send(list.ShortenedAfter(l.carriedList))
		l.carriedList = list
	}
	l.carriedTold = p.carried.Version()
}

func (p *Phone) onAskCarried(now clock.Now, m *wire.AskCarried) error {
	if !m.IDs.Valid() {
		return errBadRanges
	}
	if m.Whole {
		p.answerFor(keepBlobFor, now, m.Read, p.carried.Answer(m.IDs, p.link.carriedKeys))
	} else {
		p.answer(now, m.Read, p.carried.AnswerAhead(m.IDs, p.link.carriedKeys))
	}
	return nil
}

func (p *Phone) onAskWitness(now clock.Now, m *wire.AskWitness) error {
	if !m.IDs.Valid() {
		return errBadRanges
	}
	p.send(&wire.Witness{Seized: m.Seized, IDs: p.carried.CameBy(now.Wall - m.AgoMS).Intersect(m.IDs)})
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
	if !m.IDs.Valid() || !m.Spread.Valid() || !m.Unproved.Valid() {
		return errBadRanges
	}
	if p.heedsReleases() {
		released := stretchstore.Release{First: m.IDs, Spread: m.Spread}
		p.carried.Drop(released.Minus(m.Unproved))
		p.link.release.ids, p.link.release.term = released, p.link.term
		p.followRelease()
	}
	return nil
}

// A release is the server's last leave to drop carried writes. Those that are still here await its proof.
type release struct {
	ids     stretchstore.Release
	term    event.Term
	asked   bool          // a ProveCarried is unanswered
	retryAt time.Duration // for stretches that could not be read
}

func (p *Phone) heedsReleases() bool { return p.link.term == p.roster.Highest() || p.link.revoked }

func (p *Phone) onProvedCarried(m *wire.ProvedCarried) {
	r := &p.link.release
	r.asked = false
	if p.heedsReleases() && r.term == p.link.term {
		p.carried.TakeProof(r.ids, m)
		p.followRelease()
	}
}

// followRelease follows each dropping of carried writes.
func (p *Phone) followRelease() {
	if p.link.revoked {
		p.purging.purgedAt = 0 // or they would stay in its files until the next purge
	}
	p.askForProof()
}

func (p *Phone) retryProof(now clock.Now) {
	if l := p.link; l != nil && now.Mono >= l.release.retryAt && l.release.term == l.term && p.heedsReleases() {
		l.release.retryAt = now.Mono + retryProofEvery
		p.askForProof()
	}
}

func (p *Phone) askForProof() {
	if r := &p.link.release; !r.asked {
		if bare := p.carried.ToProve(r.ids); len(bare) > 0 {
			r.asked = true
			p.send(&wire.ProveCarried{Stretches: bare})
		}
	}
}

// tendCarried locks what has been carried for a day, and reports what has been lost to damage.
func (p *Phone) tendCarried(now clock.Now) {
	p.retryProof(now)
	p.shedSpread()
	if p.carried.TakeDamaged() > 0 {
		p.noteDamage("some writes that this phone carried for others are damaged; their other copies stand")
	}
	since := time.Duration(max(now.Wall-p.lockedAt, p.lockedAt-now.Wall)) * time.Millisecond
	mayRead := p.role.current.Reads()
	if p.carried.AllBytes() == 0 || since < lockAllEvery || mayRead && since < lockEvery {
		return
	}
	p.lockedAt = now.Wall
	openers, ok := p.openers()
	switch {
	case ok && mayRead:
		p.carried.LockOld(now.Wall, openers, p.cfg.Random)
	case ok:
		p.carried.LockAll(openers, p.cfg.Random)
	}
}

// openers is those who may read what the phone locks. It reports false if the roster has no key for the servers.
func (p *Phone) openers() (_ stretchstore.Openers, ok bool) {
	key, ok := p.roster.HandoverKey()
	openers := stretchstore.Openers{Handover: key}
	if keys := p.Keys(); keys != nil && len(keys.Rescue) > 0 {
		openers.Rescue = &keys.Rescue[len(keys.Rescue)-1].Public
	}
	return openers, ok
}

// shedSpread has spread copies give way to all that the phone has undertaken to keep. After a raid they may be the last
// copies. So none is shed while a server may still want it, which is until the first sync, and a leaver waits for its release.
func (p *Phone) shedSpread() {
	if p.carried.AllBytes() > p.carried.Bytes() && !p.self().Retiring && (p.link == nil || p.link.pocket.syncedAt != 0) {
		p.carried.Shed(p.carryLimit())
	}
}
