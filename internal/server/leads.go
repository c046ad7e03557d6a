package server

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"lifeboat/internal/event"
)

// A Lead is a phone to go and find.
type Lead struct {
	Name        string    `json:"name"`
	Ward        string    `json:"ward"`
	LastContact time.Time `json:"last_contact,omitzero"`
	// Completes is how many charts it would complete, going by its last report or by what it wrote.
	Completes int `json:"completes"`
	// MayComplete is, for a phone that has not been heard, how many incomplete charts are its ward's.
	MayComplete int `json:"may_complete"`
	Wrote       int `json:"wrote"` // of the missing entries
}

// A search works out which absent phones would complete which charts. It is shown each hole once, in position order,
// and keeps none. Its sets of phones have one bit for each of the snapshot's absentees.
type search struct {
	snapshot *Snapshot
	edges    []edge // those not yet passed, in order
	authors  map[event.PhoneID]*holeAuthor
	charts   []*prospect

	// Of the hole that was reached last:
	author   *holeAuthor
	reported big.Int // the phones that reported its position
	holders  big.Int // those, and its author if that has not been heard
}

// An edge is where an absentee's reported holdings start or stop.
type edge struct {
	at       event.Position
	absentee int
}

// A holeAuthor is a phone that wrote some of what is missing.
type holeAuthor struct {
	ward    string
	wrote   int
	unheard big.Int // itself, unless it has been heard
}

// A prospect is who could complete one chart.
type prospect struct {
	holders  big.Int        // the phones that have every one of its holes so far
	byWard   map[string]int // how many of its holes each ward wrote
	mainWard string         // the ward that wrote most
}

func newSearch(s *Snapshot) *search {
	f := &search{snapshot: s, authors: map[event.PhoneID]*holeAuthor{}}
	for i, a := range s.absent {
		for _, span := range a.whole {
			f.edges = append(f.edges, edge{span.First(), i}, edge{event.Position{Term: span.Term, Seq: span.To + 1}, i})
		}
		if !a.heard {
			unheard := &f.authorOf(a.Phone).unheard
			unheard.SetBit(unheard, i, 1)
		}
	}
	slices.SortFunc(f.edges, func(a, b edge) int { return event.CompareSpans(a.at.Span(), b.at.Span()) })
	return f
}

func (f *search) authorOf(phone event.PhoneID) *holeAuthor {
	author := f.authors[phone]
	if author == nil {
		author = &holeAuthor{ward: f.snapshot.Ward(event.ID{Phone: phone})}
		f.authors[phone] = author
	}
	return author
}

// reach moves on to the next hole.
func (f *search) reach(hole *event.Entry) {
	for len(f.edges) > 0 && !hole.Position.Before(f.edges[0].at) {
		i := f.edges[0].absentee
		f.reported.SetBit(&f.reported, i, f.reported.Bit(i)^1)
		f.edges = f.edges[1:]
	}
	f.author = f.authorOf(hole.ID.Phone)
	f.author.wrote++
	f.holders.Or(&f.reported, &f.author.unheard)
}

// lacks counts that hole against a chart. Charts are numbered from 0 as they are met.
func (f *search) lacks(chart int) {
	if chart == len(f.charts) {
		f.charts = append(f.charts, &prospect{byWard: map[string]int{}})
		f.charts[chart].holders.Set(&f.holders)
	}
	p := f.charts[chart]
	p.holders.And(&p.holders, &f.holders)
	ward := f.author.ward
	p.byWard[ward]++
	if ward != p.mainWard && p.byWard[ward] > p.byWard[p.mainWard] {
		p.mainWard = ward
	}
}

// leads is the phones worth finding, the most promising first.
func (f *search) leads(unnamed event.Spans) []Lead {
	byWard := map[string]int{}
	completes := make([]int, len(f.snapshot.absent))
	for _, p := range f.charts {
		byWard[p.mainWard]++
		for i := range p.holders.BitLen() {
			completes[i] += int(p.holders.Bit(i))
		}
	}
	leads := []Lead{}
	for i, a := range f.snapshot.absent {
		lead := Lead{Name: a.Label, Ward: a.Ward, LastContact: a.contact, Completes: completes[i]}
		if !a.heard {
			lead.MayComplete = byWard[a.Ward]
			lead.Wrote = f.authorOf(a.Phone).wrote
		}
		if !a.heard && !a.Revoked || lead.Completes > 0 || len(a.whole.Intersect(unnamed)) > 0 {
			leads = append(leads, lead)
		}
	}
	slices.SortFunc(leads, func(a, b Lead) int {
		return cmp.Or(b.Completes-a.Completes, b.MayComplete-a.MayComplete, b.Wrote-a.Wrote, cmp.Compare(a.Name, b.Name))
	})
	return leads
}
