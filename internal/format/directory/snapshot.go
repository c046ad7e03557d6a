package directory

import (
	"encoding/binary"
	"math"
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// Limits on a section's entries. A chart that would pass them is left out, and comes from its pages.
const (
	maxEntries = codec.MaxEntries
	maxBodies  = 8 << 20
)

// A Snapshot is, for some charts, every essential entry among the positions that it covers, and any others that care
// needs. A chart may have none.
type Snapshot struct {
	Covers event.Spans
	Ends   []int64 // for each of those spans, a time by which all of it was stamped, in Unix seconds
	Charts map[event.Entity]Chart
	// Edition is that of the census.Care that said what is essential.
	Edition int
	// Carried says how much of each chart is here.
	Carried map[event.Entity]Carried
	// Shortlist is nil without the first section, if its maker lacked records, or if release 0.8.0 or earlier made it.
	Shortlist *census.Shortlist

	entries, bodies int
}

// Carried is what a snapshot says of one of its charts.
type Carried struct {
	_       struct{} `cbor:",toarray"`
	Depth   census.Depth
	Omitted int // how many of its covered entries are not here
}

// An annex follows a section's entities. Releases up to 0.8.0 made none.
type annex struct {
	_         struct{}  `cbor:",toarray"`
	Carried   []Carried // for each of the entities
	Shortlist *census.Shortlist
}

// Add puts in one chart's entries, which are in order of position, if they are well formed and there is room.
func (s *Snapshot) Add(entity event.Entity, entries []event.Entry, carried Carried) {
	if chart, err := newChart(entries); err == nil {
		s.add(entity, chart, carried)
	}
}

func (s *Snapshot) add(entity event.Entity, chart Chart, carried Carried) {
	if !fitsSection(s.entries+chart.Len(), s.bodies+chart.bodies) {
		return
	}
	if s.Charts == nil {
		s.Charts, s.Carried = map[event.Entity]Chart{}, map[event.Entity]Carried{}
	}
	s.Charts[entity], s.Carried[entity] = chart, carried
	s.entries += chart.Len()
	s.bodies += chart.bodies
}

func fitsSection(entries, bodies int) bool { return entries <= maxEntries && bodies <= maxBodies }

type packedSnapshot struct {
	_      struct{} `cbor:",toarray"`
	Covers event.Spans
	Ends   []int64
	Charts []byte // their entities and then an annex, encoded and deflated
	// Steps says where each entry is among the covered positions, by how far it is from the last, as varints.
	// One more varint is the edition, unless that is zero.
	// The codec takes only consecutive positions, so in the index the entries have standIn and those after it.
	Steps  []byte
	Count  int
	Index  []byte
	Bodies []byte
}

func standIn(covers event.Spans) event.Position {
	return event.Position{Term: covers[len(covers)-1].Term, Seq: 1}
}

// Section signs one section of a snapshot, whose last volume has the given span.
func (s Signer) Section(last event.Span, number int, snapshot *Snapshot) Part {
	entries := make([]event.Entry, 0, snapshot.entries)
	for _, chart := range snapshot.Charts {
		entries = append(entries, chart.Entries()...)
	}
	slices.SortFunc(entries, byPosition)
	entries = slices.CompactFunc(entries, func(a, b event.Entry) bool { return a.Position == b.Position })
	packed := packedSnapshot{Covers: snapshot.Covers, Ends: snapshot.Ends, Charts: snapshot.packNames(), Count: len(entries)}
	next := standIn(snapshot.Covers)
	previous := 0
	for i := range entries {
		rank := rankOf(snapshot.Covers, entries[i].Position)
		packed.Steps = binary.AppendUvarint(packed.Steps, uint64(rank-previous))
		previous = rank
		entries[i].Position = next
		next.Seq++
	}
	if snapshot.Edition > 0 {
		packed.Steps = binary.AppendUvarint(packed.Steps, uint64(snapshot.Edition))
	}
	if len(entries) > 0 {
		packed.Index = codec.EncodeIndex(entries, codec.Best)
		packed.Bodies = codec.EncodeBodies(event.Pointers(entries), codec.Best)
	}
	return s.sign(kindOfSection(number), last, pack.Encode(packed))
}

func (s *Snapshot) packNames() []byte {
	entities := s.Entities()
	more := annex{Shortlist: s.Shortlist}
	for _, entity := range entities {
		more.Carried = append(more.Carried, s.Carried[entity])
	}
	return pack.Deflate(append(pack.Encode(entities), pack.Encode(more)...))
}

// unpackNames takes a section with no annex to have the essentials of each chart.
func unpackNames(packed []byte) (entities []event.Entity, more annex, _ error) {
	encoded, err := pack.Inflate(packed, maxInflated)
	if err != nil {
		return nil, more, err
	}
	rest, err := pack.DecodeFirst(encoded, &entities)
	if err != nil || len(rest) == 0 {
		return entities, annex{Carried: slices.Repeat([]Carried{{Depth: census.Essentials}}, len(entities))}, err
	}
	if pack.Decode(rest, &more) != nil || len(more.Carried) != len(entities) {
		return nil, more, errMalformed
	}
	return entities, more, nil
}

func byPosition(a, b event.Entry) int { return a.Position.Compare(b.Position) }

// rankOf counts the positions of a set up to one of them.
func rankOf(set event.Spans, at event.Position) (rank int) {
	for _, span := range set {
		if span.Covers(at.Span()) {
			return rank + int(at.Seq-span.From) + 1
		}
		rank += span.Len()
	}
	return rank
}

// atRank undoes rankOf.
func atRank(set event.Spans, rank uint64) (event.Position, bool) {
	for _, span := range set {
		if rank <= uint64(span.Len()) {
			return event.Position{Term: span.Term, Seq: span.From + uint32(rank) - 1}, rank > 0
		}
		rank -= uint64(span.Len())
	}
	return event.Position{}, false
}

func openSnapshot(p Part) (*Snapshot, error) {
	var packed packedSnapshot
	if err := pack.Decode(p.Data, &packed); err != nil {
		return nil, err
	}
	entities, more, err := unpackNames(packed.Charts)
	if err != nil {
		return nil, err
	}
	entries, err := packed.entries()
	if err != nil {
		return nil, err
	}
	s := &Snapshot{Covers: packed.Covers, Ends: packed.Ends, Charts: map[event.Entity]Chart{}, Edition: packed.edition()}
	s.Carried, s.Shortlist = map[event.Entity]Carried{}, more.Shortlist
	byEntity := map[event.Entity][]int{}
	for i := range entries {
		for _, entity := range entries[i].Entities {
			byEntity[entity] = append(byEntity[entity], i)
		}
	}
	var own []event.Entry
	for i, entity := range entities {
		own = own[:0]
		for _, n := range byEntity[entity] {
			own = append(own, entries[n])
		}
		s.Carried[entity] = more.Carried[i]
		if s.Charts[entity], err = newChart(own); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// edition is for a snapshot whose entries have been read.
func (p *packedSnapshot) edition() int {
	steps := p.Steps
	for range p.Count {
		_, n := binary.Uvarint(steps)
		steps = steps[n:]
	}
	edition, _ := binary.Uvarint(steps)
	return int(min(edition, math.MaxInt32))
}

// Suits reports whether the snapshot has all that some care takes to be essential, and so can stand in for its pages.
func (s *Snapshot) Suits(care census.Care) bool { return care != nil && s.Edition >= care.Edition() }

func (p *packedSnapshot) entries() ([]event.Entry, error) {
	if len(p.Covers) == 0 || len(p.Ends) != len(p.Covers) || p.Count < 0 || p.Count > maxEntries {
		return nil, errMalformed
	}
	if p.Count == 0 {
		return nil, nil
	}
	entries, err := codec.DecodeIndex(p.Index, standIn(p.Covers), p.Count)
	if err != nil {
		return nil, err
	}
	if err := codec.DecodeBodies(p.Bodies, event.Pointers(entries), maxBodies); err != nil {
		return nil, err
	}
	steps := p.Steps
	var rank uint64
	for i := range entries {
		step, n := binary.Uvarint(steps)
		rank += step
		at, covered := atRank(p.Covers, rank)
		if n <= 0 || step == 0 || !covered {
			return nil, errMalformed
		}
		steps = steps[n:]
		entries[i].Position = at
	}
	return entries, nil
}
