package report

import (
	"cmp"
	"math/big"
	"slices"
	"sort"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// A Lead is a phone to go and find.
type Lead struct {
	Phone       event.PhoneID `json:"-"`
	Name        string        `json:"name"`
	Ward        string        `json:"ward"`
	LastContact time.Time     `json:"last_contact,omitzero"`
	// Completes is how many charts it would complete, going by its last report, to this server or an earlier one, or by what it wrote.
	Completes int `json:"completes"`
	// MayComplete is, for a phone that has not been heard, how many incomplete charts are its ward's, or lack
	// pages that any phone may have a share of.
	MayComplete int `json:"may_complete"`
	Wrote       int `json:"wrote"` // of the missing entries
}

// A search works out which absent phones would complete which charts. It is shown the holes page by page,
// and keeps none. Its sets of phones have one bit for each of the snapshot's absentees.
type search struct {
	snapshot *Snapshot
	edges    []edge // those not yet passed, in order
	authors  map[event.PhoneID]*holeAuthor
	charts   []*prospect
	wards    []string // of the authors

	page     event.Span  // of the last hole
	reported []reporting // in that page, in order
	holders  big.Int     // scratch

	byStretch map[event.Span]*big.Int // the phones that reported all of each stretch of unnamed positions
}

// A reporting is the phones that reported a position and those after it, up to the next.
type reporting struct {
	from   uint32
	phones *big.Int
}

// An edge is where an absentee's reported holdings start or stop.
type edge struct {
	at       event.Position
	absentee int
}

// A holeAuthor is a phone that wrote some of what is missing.
type holeAuthor struct {
	ward    int // its place in the search's
	wrote   int
	unheard big.Int // itself, unless it has been heard
}

// A prospect is who could complete one chart.
type prospect struct {
	holders  big.Int // the phones that have every one of its holes so far
	byWard   []int32 // how many of its holes each ward wrote
	unnamed  bool    // it lacks entries whose authors are not known
	mainWard int     // the ward that wrote most
}

func newSearch(s *Snapshot) *search {
	f := &search{snapshot: s, authors: map[event.PhoneID]*holeAuthor{}, wards: []string{""}, reported: []reporting{{phones: &big.Int{}}}}
	for i, a := range s.absent {
		for _, span := range a.Whole {
			f.edges = append(f.edges, edge{span.First(), i}, edge{event.Position{Term: span.Term, Seq: span.To + 1}, i})
		}
		if !a.Heard {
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
		ward := words.WardKey(f.snapshot.Ward(event.ID{Phone: phone}))
		if !slices.Contains(f.wards, ward) {
			f.wards = append(f.wards, ward)
		}
		author = &holeAuthor{ward: slices.Index(f.wards, ward)}
		f.authors[phone] = author
	}
	return author
}

// turnTo moves on to a later page.
func (f *search) turnTo(page event.Span) {
	f.page = page
	f.reported = append(f.reported[:0], reporting{phones: f.reported[len(f.reported)-1].phones})
	for ; len(f.edges) > 0 && !page.Last().Before(f.edges[0].at); f.edges = f.edges[1:] {
		next := f.edges[0]
		if last := f.reported[len(f.reported)-1]; page.First().Before(next.at) && next.at.Seq != last.from {
			f.reported = append(f.reported, reporting{from: next.at.Seq, phones: new(big.Int).Set(last.phones)})
		}
		phones := f.reported[len(f.reported)-1].phones
		phones.SetBit(phones, next.absentee, phones.Bit(next.absentee)^1)
	}
}

// holdersOf is the phones that reported a hole's position, and its author if that has not been heard.
// It is good until the next call.
func (f *search) holdersOf(hole *event.Entry, author *holeAuthor) *big.Int {
	if !f.page.Covers(hole.Position.Span()) {
		f.turnTo(hole.Position.Page())
	}
	after := sort.Search(len(f.reported), func(i int) bool { return f.reported[i].from > hole.Position.Seq })
	return f.holders.Or(f.reported[after-1].phones, &author.unheard)
}

// lacks counts a hole against a chart. Charts are numbered from 0 as they are met. Of a hole's charts, one is its first.
func (f *search) lacks(chart int, hole *event.Entry, first bool) {
	author := f.authorOf(hole.ID.Phone)
	if first {
		author.wrote++
	}
	if chart == len(f.charts) {
		f.charts = append(f.charts, &prospect{})
		f.charts[chart].holders.Set(f.holdersOf(hole, author))
	}
	p := f.charts[chart]
	if p.holders.Sign() != 0 {
		p.holders.And(&p.holders, f.holdersOf(hole, author))
	}
	if len(p.byWard) <= author.ward {
		p.byWard = append(p.byWard, make([]int32, len(f.wards)-len(p.byWard))...)
	}
	p.byWard[author.ward]++
	if p.byWard[author.ward] > p.byWard[p.mainWard] {
		p.mainWard = author.ward
	}
}

// lacksAmong counts against a chart some entries of which only the pages are known.
func (f *search) lacksAmong(chart int, among event.Spans) {
	if chart == len(f.charts) {
		f.charts = append(f.charts, &prospect{})
		f.charts[chart].holders.Set(f.holdersOfAll(among[0]))
	}
	p := f.charts[chart]
	p.unnamed = true
	for _, stretch := range among {
		p.holders.And(&p.holders, f.holdersOfAll(stretch))
	}
}

func (f *search) holdersOfAll(stretch event.Span) *big.Int {
	if phones := f.byStretch[stretch]; phones != nil {
		return phones
	}
	phones := &big.Int{}
	for i, a := range f.snapshot.absent {
		if a.Whole.Covers(stretch) {
			phones.SetBit(phones, i, 1)
		}
	}
	if f.byStretch == nil {
		f.byStretch = map[event.Span]*big.Int{}
	}
	f.byStretch[stretch] = phones
	return phones
}

// leads is the phones worth finding, the most promising first.
func (f *search) leads(unnamed event.Spans) []Lead {
	byWard := map[string]int{}
	ofAnyWard := 0
	completes := make([]int, len(f.snapshot.absent))
	for _, p := range f.charts {
		if p.unnamed {
			ofAnyWard++
		} else {
			byWard[f.wards[p.mainWard]]++
		}
		for i := range p.holders.BitLen() {
			completes[i] += int(p.holders.Bit(i))
		}
	}
	leads := []Lead{}
	for i, a := range f.snapshot.absent {
		lead := Lead{Phone: a.Phone, Name: a.Label, Ward: a.Ward, LastContact: a.Contact, Completes: completes[i]}
		if !a.Heard {
			lead.MayComplete = byWard[words.WardKey(a.Ward)] + ofAnyWard
			lead.Wrote = f.authorOf(a.Phone).wrote
		}
		if !a.Heard && !a.Revoked || lead.Completes > 0 || len(a.Whole.Intersect(unnamed)) > 0 {
			leads = append(leads, lead)
		}
	}
	slices.SortFunc(leads, func(a, b Lead) int {
		return cmp.Or(b.Completes-a.Completes, b.MayComplete-a.MayComplete, b.Wrote-a.Wrote, b.LastContact.Compare(a.LastContact), cmp.Compare(a.Name, b.Name))
	})
	return leads
}
