// Package pool works out what a set of phones can recover between them. The gauge and the judge both go by it, and by
// nothing else, so a new way of holding history needs adding only here and where a handset reads its disk.
//
// Like the judge, it shares no code with the product's own counting of copies.
package pool

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A Holding is what is on one phone's disk at one moment.
type Holding struct {
	Index     event.Spans    // entries that it can name
	Essential event.Spans    // entries whose bodies it has, if they are of an essential kind
	Bodies    event.Spans    // entries whose bodies it has, in runs or in its outbox
	Outbox    []event.ID     // its own writes that are not yet safe
	Carried   stretch.Ranges // other phones' writes that it holds until a server releases them

	// Shares is the symbols that it has, in order. They were made for Enrolment. A clone has the same ones over again.
	Shares    []share.Item
	Enrolment event.PhoneID
	// Large is the site's large bodies, which the shares of a page do not return.
	Large event.Spans
}

// A Yield is positions that can be recovered, in each of three degrees. Each includes the next.
type Yield struct {
	Index     event.Spans // the entries can be named
	Essential event.Spans // their bodies can be had, if they are of an essential kind
	Bodies    event.Spans
}

// Recover is what some phones can bring back, even if any so many of them are lost first.
func Recover(phones []Holding, losses int) Yield {
	var index, essential, bodies []event.Spans
	for _, h := range phones {
		own := h.plain()
		index = append(index, own.Index)
		essential = append(essential, own.Essential)
		bodies = append(bodies, own.Bodies)
	}
	pages := codedPages(phones)
	return Yield{
		Index:     pages.addTo(index, share.Essentials, losses),
		Essential: pages.addTo(essential, share.Essentials, losses),
		Bodies:    pages.addTo(bodies, share.Rest, losses),
	}
}

// Part is the positions of a yield that the phone can help to bring back.
func (h Holding) Part(of Yield) Yield {
	own := h.plain()
	coded := h.Coded()
	own = Yield{Index: own.Index.Union(coded), Essential: own.Essential.Union(coded), Bodies: h.PartOfBodies()}
	return Yield{Index: own.Index.Intersect(of.Index), Essential: own.Essential.Intersect(of.Essential), Bodies: own.Bodies.Intersect(of.Bodies)}
}

// PartOfBodies is the positions whose bodies the phone has, or has symbols of.
func (h Holding) PartOfBodies() event.Spans {
	return h.Bodies.Union(h.Coded().Minus(h.Large)).Union(share.Sum(h.Shares).Layer(share.Large))
}

// plain is what the phone can give with no other's help.
func (h Holding) plain() Yield {
	essential := h.Essential.Union(h.Bodies)
	return Yield{Index: h.Index.Union(essential), Essential: essential, Bodies: h.Bodies}
}

// inMoreThan is the positions that are in more than so many of the sets. It sweeps the edges of their spans, so its
// cost does not grow with phones times entries.
func inMoreThan(count int, sets []event.Spans) (found event.Spans) {
	type edge struct {
		at     event.Position
		change int
	}
	var edges []edge
	for _, set := range sets {
		for _, s := range set {
			edges = append(edges, edge{s.First(), +1}, edge{event.Position{Term: s.Term, Seq: s.To + 1}, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(a.at.Compare(b.at), a.change-b.change) })
	depth := 0
	for i, e := range edges {
		depth += e.change
		if depth > count && edges[i+1].at != e.at { // a later edge must close the span, in the same term
			found = found.Extend(event.Span{Term: e.at.Term, From: e.at.Seq, To: edges[i+1].at.Seq - 1})
		}
	}
	return found
}
