package replication

import (
	"iter"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// A ward is a tent, and whatever destroys one phone there may destroy them all. So no ward is sent more than two copies of
// an entry while a phone of another can take one, and whichever three keepers confirm first are in two wards or more.
// A phone with no ward may be in any tent, and counts towards the two of each.

// A Placement is where some entries have been sent.
type Placement struct {
	// copies are those that are kept, or that can be counted on to arrive.
	copies shareplan.Layers
	// inWard also has those that are late, since they may yet be confirmed. It is nil if the keepers are all of one ward.
	inWard map[string]shareplan.Layers
	// anywhere is the entries that have waited too long for another ward, and may go to any phone.
	anywhere event.Spans
}

const noWard = ""

func wardOf(h *clients.Client) string { return words.WardKey(h.Member.Ward) }

// inTwoWards reports whether some phones whose copies count belong to two wards or more.
func inTwoWards(phones iter.Seq[*clients.Session]) bool {
	var first *clients.Client
	for c := range phones {
		switch h := c.Client; {
		case h.Member.Ward == noWard || !h.Keeps():
		case first == nil:
			first = h
		case h.Member.Ward != first.Member.Ward && wardOf(h) != wardOf(first):
			return true
		}
	}
	return false
}

// A holding is what one phone has of some entries.
type holding struct {
	phone      *clients.Client
	sure, late event.Spans
}

// placementOf counts many holdings at once, which is far quicker than adding each.
func (r *Replicator) placementOf(holdings []holding) *Placement {
	var all []event.Spans
	for _, held := range holdings {
		all = append(all, held.sure)
	}
	p := &Placement{copies: shareplan.LayersOf(all, event.SafeCopies)}
	if !inTwoWards(r.clients.Online) {
		return p
	}
	byWard := map[string][]event.Spans{noWard: nil}
	for _, held := range holdings {
		if set := held.sure.Union(held.late); len(set) > 0 {
			ward := wardOf(held.phone)
			byWard[ward] = append(byWard[ward], set)
		}
	}
	p.inWard = map[string]shareplan.Layers{}
	for ward, sets := range byWard {
		p.inWard[ward] = shareplan.LayersOf(sets, event.SafeCopies-1)
	}
	return p
}

// add counts one more phone's copies.
func (p *Placement) add(h *clients.Client, set event.Spans) {
	p.copies.Add(set)
	if p.inWard != nil {
		p.ward(wardOf(h)).Add(set)
	}
}

func (p *Placement) ward(name string) shareplan.Layers {
	if p.inWard[name] == nil {
		p.inWard[name] = make(shareplan.Layers, event.SafeCopies-1)
	}
	return p.inWard[name]
}

// short is the part of a set that has too few copies.
func (p *Placement) short(set event.Spans) event.Spans { return set.Minus(p.copies.Top()) }

// crowded is the part of a set that could be on three phones in one tent, if it were sent to this one too.
func (p *Placement) crowded(h *clients.Client, set event.Spans) event.Spans {
	if p.inWard == nil {
		return nil
	}
	roaming := p.ward(noWard)[0]
	if ward := wardOf(h); ward != noWard {
		own := p.ward(ward)
		return set.Intersect(own[1]).Union(set.Intersect(own[0]).Intersect(roaming)).Minus(p.anywhere)
	}
	full := set.Intersect(roaming)
	for _, other := range p.inWard {
		full = full.Union(set.Intersect(other[1]))
	}
	return full.Minus(p.anywhere)
}

// offers yields keepers, each with the part of a set that is still short of copies and that it should be sent. The caller
// adds what it sends. A keeper that was passed over for its ward is offered what no other took, before any slow phone is:
// a third copy in one tent is better than none, or than one that holds the channel.
func (p *Placement) offers(set event.Spans, keepers iter.Seq[*clients.Session]) iter.Seq2[*clients.Session, event.Spans] {
	return func(yield func(*clients.Session, event.Spans) bool) {
		offer := func(c *clients.Session, part event.Spans) (more bool) {
			more = len(part) == 0 || yield(c, part)
			set = p.short(set)
			return more && len(set) > 0
		}
		var passedOver []*clients.Session
		offerAgain := func() (more bool) {
			for _, c := range passedOver {
				if !offer(c, set) {
					return false
				}
			}
			passedOver = nil
			return true
		}
		set = p.short(set)
		for c := range keepers {
			if c.Client.Slow() && len(passedOver) > 0 && !passedOver[0].Client.Slow() && !offerAgain() {
				return
			}
			crowded := p.crowded(c.Client, set)
			if len(crowded) > 0 {
				passedOver = append(passedOver, c)
			}
			if !offer(c, set.Minus(crowded)) {
				return
			}
		}
		offerAgain()
	}
}
