package ledger

import (
	"encoding/binary"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/order"
	"lifeboat/internal/stock"
)

// pagePrefix starts the input of a page's fingerprint.
const pagePrefix = 'G'

// A sheet is all that is known of one page. Only the page that is being stamped changes, and only by growing,
// so a copy of the struct is a snapshot.
type sheet struct {
	page        event.Span
	known       event.Spans
	essential   event.Spans // known, and not an essential entry without its body
	held        event.Spans
	heldCount   int
	fingerprint event.Hash
	sliceSeal   uint64
	lacking     []byte

	// The entries are in a file, grouped by entity, or else in memory.
	name    string
	groups  []group // in order of chart number
	items   []stock.Item
	entries []event.Entry
}

// A group is one entity's entries in a sheet's file, in canonical bytes, followed by their checksum.
type group struct {
	chart       uint32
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
	summary
	sheet *sheet
}

func (s *summary) draft(page event.Span, name string, items []stock.Item) *draft {
	d := &draft{summary: *s, sheet: &sheet{
		page: page, known: s.Known, essential: s.Essential, held: s.Held, heldCount: s.Held.Len(), fingerprint: s.Fingerprint,
		sliceSeal: s.SliceSeal, lacking: s.Lacking, name: name, items: items, groups: make([]group, len(s.Ends)),
	}}
	var offset uint32
	for i, end := range s.Ends {
		d.sheet.groups[i], offset = group{offset: offset, end: end}, end
	}
	return d
}

func (d *draft) eachStamp(stamps *order.Index) {
	for _, a := range d.Authors {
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

// A layout sorts a page's entries by entity, and summarises them.
type layout struct {
	summary
	canonical []byte // what the page's fingerprint is the hash of: the prefix, then every entry in order
	members   [][][2]uint32
	byEntity  map[event.Entity]int
	byBoot    map[event.ID]int
}

// reset makes room for some entries.
func (y *layout) reset(entries []*event.Entry) {
	const typicalHeader = 128
	size := 0
	for _, e := range entries {
		size += typicalHeader + len(e.Body)
	}
	*y = layout{canonical: append(slices.Grow(y.canonical[:0], size), pagePrefix), byEntity: map[event.Entity]int{}, byBoot: map[event.ID]int{}}
}

func (y *layout) add(e *event.Entry) {
	start := len(y.canonical)
	y.canonical = e.Append(y.canonical)
	at := e.Position.Span()
	y.Known = y.Known.Extend(at)
	if e.Body != nil {
		y.Held = y.Held.Extend(at)
	}
	if e.Body != nil || !e.Essential {
		y.Essential = y.Essential.Extend(at)
	}
	for _, entity := range e.Entities {
		i, ok := y.byEntity[entity]
		if !ok {
			i, y.byEntity[entity] = len(y.Entities), len(y.Entities)
			y.Entities, y.members = append(y.Entities, entity), append(y.members, nil)
		}
		y.members[i] = append(y.members[i], [2]uint32{uint32(start), uint32(len(y.canonical))})
	}
	y.addStamp(e)
}

func (y *layout) addStamp(e *event.Entry) {
	boot := event.ID{Phone: e.ID.Phone, Boot: e.ID.Boot}
	i, ok := y.byBoot[boot]
	if !ok {
		i, y.byBoot[boot] = len(y.Authors), len(y.Authors)
		y.Authors = append(y.Authors, author{Boot: boot})
	}
	a := &y.Authors[i]
	if e.After.Counter != 0 {
		a.After = e.After
	}
	a.Stamps = binary.AppendVarint(a.Stamps, int64(e.ID.Counter)-int64(a.counter))
	a.Stamps = binary.AppendUvarint(a.Stamps, uint64(e.Position.Seq-a.seq))
	a.counter, a.seq = e.ID.Counter, e.Position.Seq
}

func (s *sheet) groupOf(chart uint32) (group, bool) {
	i, found := slices.BinarySearchFunc(s.groups, chart, func(g group, chart uint32) int { return int(g.chart) - int(chart) })
	if !found {
		return group{}, false
	}
	return s.groups[i], true
}
