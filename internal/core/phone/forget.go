package phone

import (
	"slices"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// This file has what keeps a lost phone from telling much: it forgets old records, and clears its files of them.

const (
	// purgeEvery is half of the day within which a deleted record must have left the files, so that one miss is allowed.
	purgeEvery = 12 * time.Hour
	purgedKey  = "pp"
)

// purging is the clearing of a phone's files.
type purging struct {
	purger   store.Purger // nil where the store cannot do it, as in a browser
	purgedAt int64        // by the wall clock
}

func loadPurging(st store.Store) (p purging) {
	p.purger, _ = st.(store.Purger)
	_ = pack.Load(st, purgedKey, &p.purgedAt) // with no record, it is due
	return p
}

// forget deletes the readable copies of pages that their shares keep safe. An index stays only while it is a receipt,
// or all that the phone has to show how far a term went, or all that joins the records on either side of a large body.
func (p *Phone) forget(set event.Spans) {
	if len(set) == 0 {
		return
	}
	stamped := p.outbox.stamped()
	known := p.runStore.Holdings().Index
	paged := p.runStore.Holdings().Paged
	coded := p.shares.Holdings().Spans()
	codedPages := p.shares.Holdings().Layer(share.Essentials)
	for _, it := range p.runStore.Items() {
		if !set.Covers(it.Span) || p.onDuty(it) {
			continue
		}
		joins := it.IsLarge() && !paged.Covers(it.Span) && !codedPages.Covers(it.Span)
		if joins || stamped.Overlaps(it.Span) || endsItsTerm(it, known.Union(coded)) && !coded.Covers(it.Span) {
			p.shrink(it, run.Index)
		} else {
			p.runStore.Remove(it)
		}
	}
}

func endsItsTerm(it runstore.Item, known event.Spans) bool {
	ofTerm := known.OfTerm(it.Span.Term)
	return it.Span.To == ofTerm[len(ofTerm)-1].To
}

// onErase empties a revoked phone of what is safe without it. A revocation needs no kit, so it must never be a way to
// destroy history: the outbox stays with its receipts, and so does all that has not been released.
func (p *Phone) onErase(m *wire.Erase) {
	switch {
	case m.Last && p.hasBodiesBeyond(m.Reported):
		p.link.reported = nil
		p.reportSoon()
	case m.Last && !p.hasUnarchivedSlice():
		p.retire(m.Release)
	case !m.Last && p.link.revoked:
		p.erase(m.Release)
	}
}

func (p *Phone) erase(released event.Spans) {
	p.setDuty(p.state.Duty.Minus(released))
	p.releaseRemnantsIn(released)
	stamped := p.outbox.stamped()
	for _, it := range p.runStore.Items() {
		switch {
		case !released.Covers(it.Span):
		case stamped.Overlaps(it.Span):
			p.shrink(it, run.Index)
		default:
			p.runStore.Remove(it)
		}
	}
	for _, it := range slices.Clone(p.shares.Items()) {
		if released.Covers(it.Block.Span) {
			p.shares.Remove(it.Block)
		}
	}
	p.forgetUnlockSecret()
	p.directory.Fit(0, 0) // its snapshot can be read
	p.purging.purgedAt = 0
	p.reportSoon()
}

// purge has the store clear its files of deleted records, twice a day. It does not slow a phone that is helping a rebuild.
func (p *Phone) purge(now clock.Now) {
	since := time.Duration(max(now.Wall-p.purging.purgedAt, p.purging.purgedAt-now.Wall)) * time.Millisecond
	if since < purgeEvery || p.mirror != nil || p.link != nil && p.link.news.Rebuilding {
		return
	}
	p.purging.purgedAt = now.Wall
	p.store.Put(purgedKey, pack.Record(p.purging.purgedAt))
	if p.purging.purger != nil && !p.shortcuts.Hasty {
		p.purging.purger.Purge()
	}
}
