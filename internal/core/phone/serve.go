package phone

import (
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// onAsk hands over the fewest runs that cover what is asked for, as they are stored.
// Two slices of one page may hold different charts, so it hands over every one.
func (p *Phone) onAsk(now clock.Now, m *wire.Ask) {
	var answer wire.Runs
	given := map[string]bool{}
	for need, size := m.Spans, 0; size < wire.MaxTransfer/2 && p.reads.allows(len(answer.Runs)); {
		it, ok := p.bestFor(need, m.Level, given)
		if !ok {
			break
		}
		r, err := p.read(it)
		if err != nil {
			continue
		}
		answer.Runs = append(answer.Runs, p.trim(r, m))
		given[it.Key] = true
		size += it.Size
		if m.Level != run.Sliced {
			need = need.Minus(event.Spans{it.Span}) // the large bodies that a page leaves out are asked for last
		}
	}
	p.reads.note(now, len(answer.Runs))
	p.answer(now, m.Read, &answer)
}

// onAskSymbols hands over the shares of some positions. A share's proof crosses only if a block has failed to decode.
func (p *Phone) onAskSymbols(now clock.Now, m *wire.AskSymbols) {
	var answer wire.Symbols
	size := 0
	for i, page := range m.Pages {
		if i >= wire.MaxPagesAsked || size > wire.MaxTransfer/4 || !p.reads.allows(len(answer.Shares)) {
			answer.Skipped = len(m.Pages) - i
			break
		}
		for _, it := range p.sharesOf(page.Spans, m.Layer) {
			s, err := p.readShare(it)
			if err != nil {
				continue
			}
			if !m.Proofs {
				s.Proof = nil
			}
			s = s.First(max(page.Count, 1))
			answer.Shares = append(answer.Shares, s)
			size += len(s.Symbols)
		}
	}
	p.reads.note(now, len(answer.Shares))
	p.answer(now, m.Read, &answer)
}

// bestFor is the item that supplies the earliest of the needed positions and reaches furthest.
func (p *Phone) bestFor(need event.Spans, level run.Parts, given map[string]bool) (best runstore.Item, ok bool) {
	if len(need) == 0 {
		return best, false
	}
	var first uint32
	for _, it := range p.runStore.InPage(need[0].Page()) {
		if ok && it.Span.From > first {
			break
		}
		if given[it.Key] || !it.Parts.Has(level) || !need.Overlaps(it.Span) || level.Has(run.Rest) && !it.CarriesAny(need) {
			continue
		}
		if ok && it.Span == best.Span && it.Parts.Has(run.Paged) != best.Parts.Has(run.Paged) {
			if it.Parts.Has(run.Paged) { // only its essentials can be joined to the other bodies of the page's shares
				best = it
			}
			continue
		}
		if !ok {
			first = need.Within(it.Span)[0].From
		}
		if !ok || min(it.Span.To, need[len(need)-1].To) > min(best.Span.To, need[len(need)-1].To) ||
			it.Span.To >= need[len(need)-1].To && it.Size < best.Size {
			best = it
			ok = true
		}
	}
	return best, ok
}

// trim leaves out of a page what the server has, or has not asked for yet.
func (p *Phone) trim(r run.Run, m *wire.Ask) run.Run {
	want := m.Level
	if !r.Parts().Has(run.Paged) {
		return r
	}
	if want == run.Sliced {
		want |= run.Index | run.Heads | run.Authors
	}
	if m.Portion {
		if portion, err := r.Portion(p.outbox.next.Phone); err == nil {
			r = portion
		}
	}
	if r.Seal.ID() != m.Seal {
		return r.Only(want)
	}
	if m.Lacking != nil {
		if narrow, err := r.Narrow(m.Lacking); err == nil {
			r = narrow
		}
	}
	return r.Only(want &^ (m.Have & run.Page))
}

// Read decodes one item. An entry's Body is nil where the item does not hold it.
func (p *Phone) Read(it runstore.Item) ([]event.Entry, error) {
	r, err := p.Load(it)
	if err != nil {
		return nil, err
	}
	return r.Open()
}

// Load is the part of Read that needs the engine. The run may be opened while that does other things.
func (p *Phone) Load(it runstore.Item) (run.Run, error) {
	r, err := p.read(it)
	if err == nil && r.Encrypted() {
		err = ErrEncrypted
	}
	return r, err
}
