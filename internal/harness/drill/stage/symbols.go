package stage

import (
	"maps"
	"math/rand/v2"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

// blocksTried is how many blocks are decoded at a drill's end. The judge counts the symbols of the others.
const blocksTried = 64

// A stored is one share, and the phone whose disk it is on.
type stored struct {
	phone *Phone
	of    event.PhoneID
	item  share.Item
}

// decodeShares shows that symbols which the judge counts do decode, for some blocks and from phones drawn at random.
// It also decodes each index with positions outside named, and tells the judge which events have them.
func (s *Stage) decodeShares(held []pool.Holding, named event.Spans) {
	random := rand.New(rand.NewPCG(s.Scenario.Seed, blocksTried))
	byBlock := map[share.Block][]stored{}
	for _, n := range random.Perm(len(held)) {
		for _, it := range held[n].Shares {
			byBlock[it.Block] = append(byBlock[it.Block], stored{s.Phones[n], held[n].Enrolment, it})
		}
	}
	blocks := slices.SortedFunc(maps.Keys(byBlock), share.Block.Compare)
	var tried []share.Block
	for i, n := range random.Perm(len(blocks)) {
		block := blocks[n]
		if i < blocksTried || block.Layer == share.Essentials && !named.Covers(block.Span) {
			tried = append(tried, block)
			random.Shuffle(len(byBlock[block]), func(a, b int) { byBlock[block][a], byBlock[block][b] = byBlock[block][b], byBlock[block][a] })
		}
	}
	_ = each(tried, func(block share.Block) error { // it cannot fail
		s.decodeBlock(block, byBlock[block])
		return nil
	})
}

func (s *Stage) decodeBlock(block share.Block, from []stored) {
	var shares []share.Held
	symbols := 0
	for _, st := range from {
		if symbols >= share.Enough || slices.ContainsFunc(shares, func(h share.Held) bool { return h.Phone == st.of }) {
			continue
		}
		if read, ok := st.phone.Share(st.item); ok {
			shares = append(shares, share.Held{Phone: st.of, Share: read})
			symbols += read.Count()
		}
	}
	if symbols < share.Enough {
		return
	}
	r, err := share.Decode(shares)
	if err == nil {
		err = r.CheckParts()
	}
	if err != nil {
		s.lie("%d phones hold %d symbols of entries %s to %d, which do not decode: %v", len(shares), symbols, block.Span.First(), block.Span.To, err)
		return
	}
	if r.Parts().Has(run.Index) {
		entries, _ := r.Open() // its parts are those of its seal
		for _, e := range entries {
			s.Site.Book.Indexed(e.Position, e.ID)
		}
	}
}
