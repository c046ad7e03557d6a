package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/order"
	"lifeboat/internal/stock"
)

// A sheet is all that is known of one page. Only the page that is being stamped changes, and only by growing,
// so a copy of the struct is a snapshot.
type sheet struct {
	page        event.Span
	known       event.Spans
	essential   event.Spans // known, and not an essential entry without its body
	held        event.Spans
	heldCount   int
	fingerprint event.Hash
	slice       sliceState

	// The entries are in a file, grouped by entity, or else in memory.
	name    string
	groups  []group // in order of chart number
	items   []stock.Item
	entries []event.Entry
}

// A sliceState is the seal of the last slice absorbed in a page, and its chains that miss a body.
type sliceState struct {
	seal    uint64
	lacking []byte
}

// A group is one entity's entries in a sheet's file, in canonical bytes, followed by their checksum.
type group struct {
	chart       chartNumber
	offset, end uint32
}

// summary ends a sheet's file. It is all that a restart reads.
type summary struct {
	_                      struct{} `cbor:",toarray"`
	Known, Essential, Held event.Spans
	Fingerprint            event.Hash
	SliceSeal              uint64
	Lacking                []byte
	Entities               []event.Entity
	Ends                   []uint32 // of each entity's group
	Authors                []author
}

// An author is one boot's stamps in a page.
type author struct {
	_      struct{} `cbor:",toarray"`
	Boot   event.ID
	After  event.ID
	Stamps []byte // for each, how far the counter and the sequence number are from the last, as varints

	counter, seq uint32
}

// A draft is a sheet on its way into the ledger.
type draft struct {
	sheet   *sheet
	authors []author
}

// draft numbers and sorts a summary's groups.
func (s *summary) draft(page event.Span, items []stock.Item, charts *numbers) *draft {
	groups := s.groups()
	for i, entity := range s.Entities {
		groups[i].chart = charts.give(entity)
	}
	slices.SortFunc(groups, func(a, b group) int { return cmp.Compare(a.chart, b.chart) })
	return &draft{authors: s.Authors, sheet: &sheet{
		page: page, known: s.Known, essential: s.Essential, held: s.Held, heldCount: s.Held.Len(), fingerprint: s.Fingerprint,
		slice: sliceState{s.SliceSeal, s.Lacking}, name: nameOf(page, items), items: items, groups: groups,
	}}
}

// groups is in the order of the entities, and has no chart numbers yet.
func (s *summary) groups() []group {
	groups := make([]group, len(s.Ends))
	var offset uint32
	for i, end := range s.Ends {
		groups[i], offset = group{offset: offset, end: end}, end
	}
	return groups
}

func (d *draft) eachStamp(stamps *order.Index) {
	for _, a := range d.authors {
		id, at := a.Boot, event.Position{Term: d.sheet.page.Term}
		for rest := a.Stamps; len(rest) > 0; {
			counter, n := binary.Varint(rest)
			seq, m := binary.Uvarint(rest[n:])
			id.Counter, at.Seq, rest = id.Counter+uint32(counter), at.Seq+uint32(seq), rest[n+m:]
			stamps.Add(id, at)
		}
		stamps.Link(id, a.After)
	}
}

func (s *sheet) groupOf(chart chartNumber) (group, bool) {
	i, found := slices.BinarySearchFunc(s.groups, chart, func(g group, chart chartNumber) int { return cmp.Compare(g.chart, chart) })
	if !found {
		return group{}, false
	}
	return s.groups[i], true
}
