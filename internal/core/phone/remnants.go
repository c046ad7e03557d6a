package phone

import (
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const remnantPrefix = "pk"

// remnants is the phone's duty for the pages of which only a part came back, by page. Each is all in a key of the store.
type remnants map[event.Span][]runstore.Remnant

func remnantKey(r runstore.Remnant) string { return remnantPrefix + string(pack.Encode(r)) }

func openRemnants(st store.Store) remnants {
	all := remnants{}
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		var r runstore.Remnant
		if encoded, ok := strings.CutPrefix(key, remnantPrefix); ok && pack.Decode([]byte(encoded), &r) == nil && r.Span.Valid() {
			all[r.Span.Page()] = append(all[r.Span.Page()], r)
		}
	}
	return all
}

// need reports whether an item must be kept for the sake of any.
func (all remnants) need(it runstore.Item) bool {
	return len(all) > 0 && slices.ContainsFunc(all[it.Span.Page()], it.Includes)
}

// onKeepRemnants keeps all that is left of a page, or none of it.
func (p *Phone) onKeepRemnants(m *wire.KeepRemnants) error {
	p.reportSoon()
	var size int64
	for _, r := range m.Runs {
		if err := r.Verify(p.roster); err != nil {
			return err
		}
		size += int64(len(pack.Encode(r)))
	}
	if p.id.retired || size > p.free(event.Span{}) {
		return nil
	}
	p.makeRoom(size)
	var whole []event.Span
	for _, r := range m.Runs {
		if err := p.addIntact(r); err != nil {
			return err
		}
		if it := runstore.ItemOf(r); it.IsRemnant() {
			p.keepRemnant(r)
		} else if it.Parts.Has(run.Whole) {
			whole = append(whole, it.Carries()...)
		}
	}
	if len(whole) > 0 {
		p.setDuty(p.state.Duty.Union(event.SpansOf(whole...)))
	}
	return nil
}

// addIntact stores a run, unless the phone can read it already.
func (p *Phone) addIntact(r run.Run) error {
	it, added, err := p.runStore.Add(r)
	if err == nil && !added {
		if _, damaged := p.read(it); damaged != nil {
			return p.addIntact(r)
		}
	}
	return err
}

func (p *Phone) keepRemnant(r run.Run) {
	kept := runstore.ItemOf(r).Remnant()
	page := kept.Span.Page()
	if !slices.Contains(p.remnants[page], kept) {
		p.store.Put(remnantKey(kept), pack.Record(true))
		p.remnants[page] = append(p.remnants[page], kept)
	}
	p.releaseRemnants(page, func(old runstore.Remnant) bool { return old != kept && p.supersedes(r, old) })
}

// supersedes reports whether a run has every body that the phone has of a remnant.
func (p *Phone) supersedes(r run.Run, old runstore.Remnant) bool {
	if old.Seal != r.Seal.ID() || old.Essential && !r.Parts().Has(run.Essential) {
		return false
	}
	if old.Slice == 0 {
		return true
	}
	it, held := p.holderOf(old)
	if !held || r.Slice == nil {
		return false
	}
	stored, err := p.read(it)
	return err == nil && stored.Slice != nil && r.Slice.Chains.Covers(stored.Slice.Chains)
}

func (p *Phone) holderOf(r runstore.Remnant) (runstore.Item, bool) {
	for _, it := range p.runStore.InPage(r.Span.Page()) {
		if it.Includes(r) {
			return it, true
		}
	}
	return runstore.Item{}, false
}

// releaseRemnantsIn ends the duty for those that are within some positions.
func (p *Phone) releaseRemnantsIn(set event.Spans) {
	for _, page := range p.remnants.pages() {
		if set.Overlaps(page) {
			p.releaseRemnants(page, func(r runstore.Remnant) bool { return set.Covers(r.Span) })
		}
	}
}

func (p *Phone) releaseRemnants(page event.Span, test func(runstore.Remnant) bool) {
	var left []runstore.Remnant
	for _, r := range p.remnants[page] {
		if test(r) {
			p.store.Delete(remnantKey(r))
		} else {
			left = append(left, r)
		}
	}
	p.remnants[page] = left
	if len(left) == 0 {
		delete(p.remnants, page)
	}
	p.pruning.dutyWeighed = false
}

func (all remnants) pages() []event.Span {
	return slices.SortedFunc(maps.Keys(all), event.CompareSpans)
}

// reportRemnants lists those that the phone still holds, if the server has not had that list.
func (p *Phone) reportRemnants() {
	var kept []runstore.Remnant
	for _, page := range p.remnants.pages() {
		for _, r := range p.remnants[page] {
			if _, held := p.holderOf(r); held {
				kept = append(kept, r)
			}
		}
	}
	if !slices.Equal(kept, p.link.remnants) {
		p.link.remnants = kept
		p.send(&wire.Remnants{Kept: kept})
	}
}

// Remnants is how many the phone has undertaken to keep.
func (p *Phone) Remnants() (n int) {
	for _, its := range p.remnants {
		n += len(its)
	}
	return n
}
