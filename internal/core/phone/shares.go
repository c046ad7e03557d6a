package phone

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// bytesInShare is allowed for a share's proof and key, and what the store adds.
const bytesInShare = 176 + store.Overhead

var errDisproved = errors.New("it is not as the server signed it")

// foreign is the shares whose seals one term's server does not have: the page was sealed again, or that server lacks it.
type foreign struct {
	term   event.Term
	blocks map[share.Block]bool
	news   bool // they were sorted after the last sync was asked for, which therefore brought no share
}

// Shares is the symbols that the phone holds.
func (p *Phone) Shares() *share.Store { return p.shares }

// isApart reports whether a share must not count towards a page's safety: it is foreign, or has failed its proof.
// Either kind is still offered in a rebuild, and stays until it is replaced or its page is safe without it.
func (p *Phone) isApart(it share.Item) bool {
	return p.disproved[it.Block] || p.foreign.term == p.link.term && p.foreign.blocks[it.Block]
}

// shareHoldings is the phone's shares, with those that must not count apart.
func (p *Phone) shareHoldings() (own, others share.Holdings) {
	if len(p.disproved)+len(p.foreign.blocks) == 0 {
		return p.shares.Holdings(), nil
	}
	var ownItems, otherItems []share.Item
	for _, it := range p.shares.Items() {
		if p.isApart(it) {
			otherItems = append(otherItems, it)
		} else {
			ownItems = append(ownItems, it)
		}
	}
	return share.Sum(ownItems), share.Sum(otherItems)
}

func (p *Phone) onSeals(m *wire.Seals) {
	slices.Sort(m.Seals)
	before := p.foreign
	p.foreign = foreign{term: p.link.term, blocks: map[share.Block]bool{}}
	for _, it := range p.shares.Items() {
		if _, listed := slices.BinarySearch(m.Seals, it.Block.Seal); !listed {
			p.foreign.blocks[it.Block] = true
		}
	}
	p.foreign.news = before.news || len(p.foreign.blocks) > 0 && (before.term != p.link.term || !maps.Equal(before.blocks, p.foreign.blocks))
	p.link.reportDue = true
	p.sharesMoved = true
}

// onShares keeps those that fit. A share never takes the place of a longer one that is sound, since that would be a release.
func (p *Phone) onShares(m *wire.Shares) error {
	if p.id.retired {
		return nil
	}
	for _, s := range m.Shares {
		if !s.Valid() {
			return errors.New("a share of an impossible shape")
		}
		old, _ := p.shares.Find(s.Block)
		growth := int64(len(s.Symbols) + s.Count()*share.ChecksumBytes + bytesInShare - old.Size)
		if s.Count() < old.Count && !p.disproved[s.Block] || s.Count() > old.Count && growth > p.free(event.Span{}) {
			continue
		}
		p.makeRoom(growth)
		p.shares.Put(s)
		delete(p.foreign.blocks, s.Block)
		delete(p.disproved, s.Block)
		p.sharesMoved = p.sharesMoved || s.Count() > old.Count
	}
	return nil
}

// releaseShares carries out a plan's trims, and drops the shares of other seals that it no longer needs.
func (p *Phone) releaseShares(m *wire.Plan) {
	if len(m.Trims)+len(m.DropOthers) == 0 {
		return
	}
	for _, it := range slices.Clone(p.shares.Items()) {
		if p.isApart(it) {
			if m.DropOthers.Covers(it.Block.Span) {
				p.cutShare(it, 0)
			}
			continue
		}
		i := slices.IndexFunc(m.Trims, func(t share.Trim) bool { return t.Layer == it.Block.Layer && t.Spans.Covers(it.Block.Span) })
		if i >= 0 {
			p.cutShare(it, m.Trims[i].Count)
		}
	}
}

// cutShare keeps no more than so many symbols of a share.
func (p *Phone) cutShare(it share.Item, count int) {
	if count >= it.Count {
		return
	}
	if count <= 0 {
		p.shares.Remove(it.Block)
		delete(p.disproved, it.Block)
	} else if s, err := p.readShare(it); err == nil && (!p.shares.HasSpare(it.Block) || p.isSound(s)) {
		p.shares.Put(s.First(count))
	} else {
		return
	}
	p.sharesMoved = true
}

// shedShares drops at least so many bytes of symbols, if there are that many, with no release. Every page loses the
// same fraction, so that none is left much thinner than the others.
func (p *Phone) shedShares(excess int64) {
	before := p.shares.Bytes()
	if before == 0 {
		return
	}
	proofs := int64(len(p.shares.Items())) * bytesInShare
	for _, it := range slices.Clone(p.shares.Items()) {
		p.cutShare(it, int(int64(it.Count)*(before-proofs-excess)/max(1, before-proofs)))
	}
	if dropped := before - p.shares.Bytes(); dropped > 0 {
		p.noteDamage(fmt.Sprintf("a budget of %d bytes is less than this phone had undertaken to keep, so it dropped %d bytes of its shares", p.cfg.Budget, dropped))
		p.reportSoon()
	}
}

func (p *Phone) onAskSample(m *wire.AskSample) {
	var answer wire.Sample
	if it, held := p.shares.Find(m.Block); held && m.Number >= 0 && m.Number < it.Count {
		if s, err := p.readShare(it); err == nil {
			answer.Symbol = s.Symbol(m.Number)
		}
	}
	p.send(&answer)
}

// sharesOf is the phone's shares of one layer of some positions in a page.
func (p *Phone) sharesOf(spans event.Spans, layer share.Layer) []share.Item {
	if len(spans) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.shares.InPage(spans[0].Page())), func(it share.Item) bool {
		return it.Block.Layer != layer || !spans.Overlaps(it.Block.Span)
	})
}

// readShare gets a share. One that is proved damaged is dropped and reported, so that a server makes it again.
func (p *Phone) readShare(it share.Item) (share.Share, error) {
	s, err := p.shares.Read(it)
	if err != nil {
		p.noteLostShare(it)
	}
	if errors.Is(err, store.ErrUnreadable) {
		p.faults.shareUnread = true
	} else if err != nil {
		p.shares.Remove(it.Block)
		p.noteDamage(runstore.Item{Span: it.Block.Span}.Fault(err))
		p.reportSoon()
	}
	return s, err
}

// isSound reports whether nothing shows that a share has changed since a server signed it.
func (p *Phone) isSound(s share.Share) bool {
	return !s.Disproved(roster.IDOf(p.id.Secret.Key()), roster.EverSealed{Roster: p.roster})
}

// checkShare reads a share and holds it to its proof. One that fails is reported apart, so that a server sends it
// again. It is not dropped, since a rebuild may need those of its symbols that are right.
func (p *Phone) checkShare(it share.Item) {
	s, err := p.readShare(it)
	if err != nil || p.disproved[it.Block] || p.isSound(s) {
		return
	}
	if p.disproved == nil {
		p.disproved = map[share.Block]bool{}
	}
	p.disproved[it.Block] = true
	p.noteLostShare(it)
	p.noteDamage(it.Fault(errDisproved))
	p.reportSoon()
}
