package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"lifeboat/internal/core/order"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A decodedPage is all that is known of one page. Only the page that is being stamped changes, and only by growing,
// so a copy of the struct is a snapshot.
type decodedPage struct {
	page        event.Span
	known       event.Spans
	essential   event.Spans // the known entries, less the essential ones whose bodies are missing
	held        event.Spans
	heldCount   int
	fingerprint event.Hash
	slice       sliceState
	items       []runstore.Item // that it was made from

	// The entries are in a base in the file cache, or else in memory.
	base       *base
	supplement *file // the bodies that came after the base was written, in the same groups; nil if none did
	entries    []event.Entry
	refused    bool // the file cache would not take it
	// For each entry that this server stamped, its chart's number or severalCharts. It is quicker to search than the entries.
	stampedOn    []chartNumber
	stampedBytes int // of those entries' bodies and names
}

// A base is a file with every known entry of a page, grouped by entity, and the bodies that were held at the time.
type base struct {
	file
	term        event.Term
	source      uint64 // see summary.Source
	fingerprint event.Hash
	groups      []group    // in order of chart number
	authors     []event.ID // the first in the page of each boot
	kinds       []string
	borrowed    []uint32 // by place, the bytes of the rows that a group points to; nil if none does
}

// A group is a chart, and its place among the groups of a decoded page's files.
type group struct {
	chart  chartNumber
	place  uint32
	length uint32 // in entries
}

// A sliceState is the seal of the last slice absorbed in a page, and its chains that miss a body.
type sliceState struct {
	seal     uint64
	lacking  []byte
	shortage *run.Shortage // it is not kept in the file cache
}

// An author is one boot's stamps in a page.
type author struct {
	_      struct{} `cbor:",toarray"`
	First  event.ID
	After  event.ID // its link or, for an outside write, its packed event.Caller
	Stamps []byte   // for each, how far the counter and the sequence number are from the last, as varints

	counter, seq uint32
}

func (a *author) add(e *event.Entry) {
	if caller := e.Caller(); caller != (event.Caller{}) {
		a.After = caller.Pack()
	} else if e.After.Counter != 0 && (!event.LostLink(e.ID, e.After) || a.After.Counter == 0) {
		a.After = e.After
	}
	a.Stamps = binary.AppendVarint(a.Stamps, int64(e.ID.Counter)-int64(a.counter))
	a.Stamps = binary.AppendUvarint(a.Stamps, uint64(e.Position.Seq-a.seq))
	a.counter = e.ID.Counter
	a.seq = e.Position.Seq
}

// A draft is a decoded page that a job has made, and that the ledger has yet to install.
type draft struct {
	decodedPage *decodedPage
	groups      []group
	authors     []author // none if the version that it replaces had the same stamps
	notes       pageNotes
}

// decodedPage is what a summary says of its page. It shares nothing that a layout uses again.
func (s *summary) decodedPage(page event.Span, items []runstore.Item) *decodedPage {
	return &decodedPage{
		page: page, known: s.Known, essential: s.Essential, held: slices.Clone(s.Held), heldCount: s.Held.Len(),
		fingerprint: s.Fingerprint, slice: sliceState{seal: s.SliceSeal, lacking: s.Lacking}, items: items,
	}
}

// baseDraft is the decoded page of a base alone. It numbers and sorts the groups.
func (s *summary) baseDraft(name string, page event.Span, items []runstore.Item, charts *numbers) *draft {
	b := &base{
		file: s.file(name), term: page.Term, source: s.Source, fingerprint: s.Fingerprint, kinds: s.Kinds,
		groups: make([]group, len(s.Entities)), authors: make([]event.ID, len(s.Authors)),
	}
	if borrowed := s.Lengths[len(s.Entities):]; len(borrowed) > 0 {
		b.borrowed = slices.Clone(borrowed)
	}
	for i, entity := range s.Entities {
		b.groups[i] = group{chart: charts.give(entity, page), place: uint32(i), length: s.Lengths[i]}
	}
	slices.SortFunc(b.groups, func(a, b group) int { return cmp.Compare(a.chart, b.chart) })
	for i := range s.Authors {
		b.authors[i] = s.Authors[i].First
	}
	d := &draft{decodedPage: s.decodedPage(page, items), groups: b.groups, authors: s.Authors, notes: s.notes}
	d.decodedPage.base = b
	return d
}

// supplementDraft is the decoded page of a supplement with its base.
func (s *summary) supplementDraft(b *base, page event.Span, items []runstore.Item) *draft {
	d := &draft{decodedPage: s.decodedPage(page, items), groups: b.groups}
	d.decodedPage.base = b
	d.decodedPage.supplement = new(s.file(supplementName(page, items)))
	return d
}

// stamps yields the boot's events with their positions, given the page's term.
func (a *author) stamps(term event.Term) iter.Seq2[event.ID, event.Position] {
	return func(yield func(event.ID, event.Position) bool) {
		id := a.First
		at := event.Position{Term: term}
		for rest := a.Stamps; len(rest) > 0; {
			counter, n := binary.Varint(rest)
			seq, m := binary.Uvarint(rest[n:])
			rest = rest[n+m:]
			id.Counter += uint32(counter)
			at.Seq += uint32(seq)
			if !yield(id, at) {
				return
			}
		}
	}
}

func (d *draft) eachStamp(stamps *order.Index) {
	for _, a := range d.authors {
		last := a.First
		for id, at := range a.stamps(d.decodedPage.page.Term) {
			stamps.Add(id, at)
			last = id
		}
		if last.Phone == 0 {
			stamps.NoteKeyCheck(last, event.UnpackCaller(a.After).KeyCheck)
		} else {
			stamps.Link(last, a.After)
		}
	}
}

// files is the decoded page's files in the file cache.
func (s *decodedPage) files() []*file {
	switch {
	case s == nil || s.base == nil:
		return nil
	case s.supplement == nil:
		return []*file{&s.base.file}
	}
	return []*file{&s.base.file, s.supplement}
}

// groupOf finds a chart in the decoded page's files.
func (s *decodedPage) groupOf(chart chartNumber) (group, bool) {
	if s.base == nil {
		return group{}, false
	}
	groups := s.base.groups
	i, found := slices.BinarySearchFunc(groups, chart, func(g group, chart chartNumber) int { return cmp.Compare(g.chart, chart) })
	if !found {
		return group{}, false
	}
	return groups[i], true
}

// lengthOf is how many of a chart's entries are in the decoded page's files.
func (s *decodedPage) lengthOf(chart chartNumber) int {
	g, _ := s.groupOf(chart)
	return int(g.length)
}

// bytesOf is about the size of those entries, as canonical bytes.
func (s *decodedPage) bytesOf(chart chartNumber) int64 {
	const savedByRow = 64
	g, ok := s.groupOf(chart)
	if !ok {
		return 0
	}
	size := savedByRow * int64(g.length)
	if s.base.borrowed != nil {
		size += int64(s.base.borrowed[g.place])
	}
	for _, f := range s.files() {
		from, to := f.bounds(g.place)
		size += int64(to - from)
	}
	return size
}
