package rescue

import (
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

var errUnsigned = errors.New("no server of the site signed it for this phone")

// owned is the shares of one phone.
type owned struct {
	by     roster.Member // it has only a name if the phone's identity is damaged
	shares []share.Share
}

// decodeShares turns the phones' symbols into runs, now that the roster is as full as it will be. It returns the
// positions that the symbols prove to exist, whether or not they were enough, and the void ones that they are of.
func (p *Pool) decodeShares() (_, void event.Spans) {
	byBlock := p.gatherShares()
	blocks := slices.SortedFunc(maps.Keys(byBlock), share.Block.Compare)
	runs := make([]run.Run, len(blocks))
	errs := make([]error, len(blocks))
	inParallel(len(blocks), func(i int) { runs[i], errs[i] = byBlock[blocks[i]].Decode() })

	var exist []event.Span
	essentials := map[uint64]run.Run{} // by seal; the other layer cannot be read without them
	for _, r := range p.runs {
		if r.Parts().Has(share.Essentials.Parts()) {
			essentials[r.Seal.ID()] = r
		}
	}
	for i, block := range blocks {
		r := runs[i]
		err := errs[i]
		proved := byBlock[block].Proved
		if len(proved) == 0 && err != nil {
			continue // nothing shows that there is such a block
		}
		if len(proved) > 0 && p.provesPositions(proved[0].Share) {
			exist = append(exist, block.Span)
		} else if len(proved) > 0 {
			void = void.Union(p.roster.Void().Within(block.Span))
		}
		if errors.Is(err, share.ErrTooFew) {
			p.report.MorePhones = max(p.report.MorePhones, morePhones(proved))
			continue
		}
		if first, decoded := essentials[block.Seal]; err == nil && decoded {
			r.Borrow(first)
		} else if err == nil && block.Layer == share.Rest {
			continue
		}
		if err == nil {
			err = r.Verify(roster.EverSealed{Roster: p.roster})
		}
		if err != nil {
			p.report.Damage = append(p.report.Damage, share.Item{Block: block}.Fault(err))
			continue
		}
		essentials[block.Seal] = r
		p.runs[runstore.MarkOf(r)] = r
	}
	return event.SpansOf(exist...), void
}

func (p *Pool) provesPositions(proved share.Share) bool {
	_, valid := p.roster.Sealer(proved.Proof.By, proved.Block.Span)
	return valid && !p.roster.Void().Overlaps(proved.Block.Span)
}

// gatherShares sorts the shares by block, and reports those that no server signed.
func (p *Pool) gatherShares() map[share.Block]share.Gathering {
	keys := roster.EverSealed{Roster: p.roster}
	byBlock := map[share.Block]share.Gathering{}
	for _, o := range p.shares {
		phone := cmp.Or(o.by.Phone, p.ownerOf(o))
		proved := make([]bool, len(o.shares))
		inParallel(len(o.shares), func(i int) { proved[i] = o.shares[i].Proved(phone, keys) })
		for i, s := range o.shares {
			if !proved[i] {
				p.report.Damage = append(p.report.Damage, o.by.Name+": "+share.Item{Block: s.Block}.Fault(errUnsigned))
			}
			if s.Valid() {
				byBlock[s.Block] = byBlock[s.Block].With(share.Held{Phone: phone, Share: s}, proved[i])
			}
		}
	}
	p.shares = nil
	return byBlock
}

// ownerOf finds the phone that some shares were made for from their signatures, since a symbol means nothing without that.
func (p *Pool) ownerOf(o owned) event.PhoneID {
	const tries = 3 // a share or two may be damaged as well
	for _, s := range o.shares[:min(tries, len(o.shares))] {
		for _, m := range p.roster.Members() {
			if o.by.Phone == 0 && s.Proved(m.Phone, roster.EverSealed{Roster: p.roster}) {
				return m.Phone
			}
		}
	}
	return 0
}

// morePhones is how many more phones a block needs, if they have shares like those at hand.
func morePhones(held []share.Held) int {
	symbols := 0
	for _, h := range held {
		symbols += h.Share.Count()
	}
	lacks := max(1, share.Enough-symbols)
	return (lacks*len(held) + symbols - 1) / symbols
}

func inParallel(count int, do func(i int)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range count {
		workers.Go(func() error {
			do(i)
			return nil
		})
	}
	_ = workers.Wait() // none returns an error
}
