package handset

import (
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// Whole is the positions of the runs that the phone holds entire.
func (h *Handset) Whole() (whole event.Spans) {
	h.do(func(p *phone.Phone, _ clock.Now) { whole = p.RunStore().Holdings().Whole })
	return whole
}

// Sliced is the positions of the pages of which the phone holds only some charts.
func (h *Handset) Sliced() (sliced event.Spans) {
	h.do(func(p *phone.Phone, _ clock.Now) { sliced = p.RunStore().Holdings().Sliced })
	return sliced
}

// HoldingEntire is Holding without the slices, which are slow to read.
func (h *Handset) HoldingEntire() pool.Holding { return h.Holding(h.Sliced()) }

// Holding reads what the phone holds. A slice must be decoded to see what is in it, so those that lie within
// known, which the caller has found entire elsewhere, are passed over.
func (h *Handset) Holding(known event.Spans) (held pool.Holding) {
	var sliced []runstore.Item
	h.do(func(p *phone.Phone, _ clock.Now) {
		runs := p.RunStore().Holdings()
		held = pool.Holding{Index: runs.Index, Essential: runs.Essential, Bodies: runs.Whole, Carried: slices.Clone(p.Carried().IDs())}
		addOutbox(&held, p.Outbox())
		held.Shares = append(held.Shares, p.Shares().Items()...)
		held.Enrolment, _ = phone.IDOf(h.store) // a phone that runs has an identity
		for _, it := range p.RunStore().Items() {
			if it.Parts.Has(run.Sliced) && !known.Covers(it.Span) {
				sliced = append(sliced, it)
			}
		}
	})
	var bodies, essential []event.Span
	for _, it := range sliced {
		for _, e := range h.read(it) {
			if e.Body != nil {
				bodies = append(bodies, e.Position.Span())
			}
			if e.Body != nil && e.Essential {
				essential = append(essential, e.Position.Span())
			}
		}
	}
	held.Bodies = held.Bodies.Union(event.SpansOf(bodies...))
	held.Essential = held.Essential.Union(event.SpansOf(essential...))
	return held
}

func addOutbox(held *pool.Holding, outbox []phone.Pending) {
	var stamped []event.Span
	for _, w := range outbox {
		if w.State != event.Refused {
			held.Outbox = append(held.Outbox, w.Event.ID)
		}
		if w.State == event.Stamped {
			stamped = append(stamped, w.Position.Span())
		}
	}
	held.Bodies = held.Bodies.Union(event.SpansOf(stamped...))
}

// Name tells the judge which event the phone's indexes put at each position outside known, and returns known with
// those added. That is how the drill learns of stamps whose receipts were lost.
func (h *Handset) Name(known event.Spans) event.Spans {
	var items []runstore.Item
	h.do(func(p *phone.Phone, _ clock.Now) { items = p.RunStore().Items() })
	for _, it := range items {
		if known.Covers(it.Span) {
			continue
		}
		entries := h.read(it)
		for _, e := range entries {
			h.cfg.Book.Indexed(e.Position, e.ID)
		}
		if len(entries) > 0 {
			known = known.Union(event.Spans{it.Span})
		}
	}
	return known
}

// Share reads one of the phone's shares. It reports false if the share is damaged, or has gone since it was listed.
func (h *Handset) Share(it share.Item) (s share.Share, ok bool) {
	h.do(func(p *phone.Phone, _ clock.Now) {
		var err error
		s, err = p.Shares().Read(it)
		ok = err == nil
	})
	return s, ok
}

// read decodes an item without the engine's help, which would mend what it found. It is empty if the item is
// damaged, or has been pruned since it was listed.
func (h *Handset) read(it runstore.Item) (entries []event.Entry) {
	var r run.Run
	var err error
	if h.do(func(p *phone.Phone, _ clock.Now) { r, err = p.RunStore().Read(it) }) && err == nil {
		entries, _ = r.Open()
	}
	return entries
}
