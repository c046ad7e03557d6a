package directory

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// Counts is how many entries each entity has in some span. An entry of two entities counts for both.
type Counts map[event.Entity]int

// packedCounts has the entities in order, in columns, since like deflates best beside like.
type packedCounts struct {
	_      struct{} `cbor:",toarray"`
	Shared []byte   // for each, how many bytes of its name are those of the one before, as varints
	Rests  []byte   // the rest of each name, after its length
	Counts []byte   // as varints
}

// nameOf is the length of the type as a varint, the type, and the key.
func nameOf(entity event.Entity) string {
	return string(binary.AppendUvarint(nil, uint64(len(entity.Type)))) + entity.Type + entity.Key
}

// Counts makes the part that has a span's counts.
func (s Signer) Counts(span event.Span, counts Counts) Part {
	return s.sign(OfCounts, span, counts.pack())
}

func (counts Counts) pack() []byte {
	byName := make(map[string]int, len(counts))
	for entity, count := range counts {
		byName[nameOf(entity)] = count
	}
	var plain packedCounts
	last := ""
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		shared := 0
		for shared < min(len(name), len(last)) && name[shared] == last[shared] {
			shared++
		}
		plain.Shared = binary.AppendUvarint(plain.Shared, uint64(shared))
		plain.Rests = append(binary.AppendUvarint(plain.Rests, uint64(len(name)-shared)), name[shared:]...)
		plain.Counts = binary.AppendUvarint(plain.Counts, uint64(byName[name]))
		last = name
	}
	packed := packedCounts{Shared: pack.Deflate(plain.Shared), Rests: pack.Deflate(plain.Rests), Counts: pack.Deflate(plain.Counts)}
	return pack.Encode(packed)
}

// A column is varints and bytes, read from the front. Once it is found malformed, it gives zeros.
type column struct {
	rest []byte
	bad  bool
}

func inflateColumn(packed []byte) *column {
	data, err := pack.Inflate(packed, maxInflated)
	return &column{rest: data, bad: err != nil}
}

func (c *column) number(most int) int {
	value, n := binary.Uvarint(c.rest)
	if c.bad || n <= 0 || value > uint64(most) {
		c.bad = true
		return 0
	}
	c.rest = c.rest[n:]
	return int(value)
}

// sized reads some bytes after their length.
func (c *column) sized(most int) string {
	n := c.number(most)
	if n > len(c.rest) {
		c.bad = true
		return ""
	}
	text := string(c.rest[:n])
	c.rest = c.rest[n:]
	return text
}

// OpenCounts decodes a part of that kind.
func OpenCounts(p Part) (Counts, error) {
	var packed packedCounts
	if err := pack.Decode(p.Data, &packed); err != nil {
		return nil, err
	}
	shared := inflateColumn(packed.Shared)
	rests := inflateColumn(packed.Rests)
	numbers := inflateColumn(packed.Counts)
	counts := Counts{}
	for last := ""; len(shared.rest) > 0; {
		last = last[:shared.number(len(last))] + rests.sized(3*event.MaxName)
		name := &column{rest: []byte(last)}
		entity := event.Entity{Type: name.sized(event.MaxName)}
		entity.Key = string(name.rest)
		counts[entity] = numbers.number(math.MaxInt32)
		if shared.bad || rests.bad || numbers.bad || name.bad || len(entity.Key) > event.MaxName {
			return nil, errMalformed
		}
	}
	return counts, nil
}

// mostTallied is the most bytes of counts that a server holds: ten times those of a long mission.
const mostTallied = 48 << 20

// A Tally is the counts of all that a checkpoint covers, in parts that do not overlap. It never changes.
type Tally struct {
	parts   []Part
	dropped []event.Span // the largest parts, if there was no room for all
	tail    event.Span   // of the part that ends within the page that is being filled, if one does
}

// A Counter is the history that a tally is made from.
type Counter interface {
	CountsIn(event.Span) (map[event.Entity]int, error)
	// Crowded reports whether the volume with a position names too many charts to be counted at once.
	Crowded(event.Position) bool
}

// Next is the tally of some positions. It makes only the parts that this one lacks. They are cut as volumes are, but
// the volume that is being filled goes page by page, so that a phone is sent only what is new. So does a crowded one.
func (t Tally) Next(covers event.Spans, signer Signer, from Counter) (next Tally, _ error) {
	made := map[event.Span]Part{}
	for _, p := range t.parts {
		made[p.Name.Span[0]] = p
	}
	bytes := 0
	for _, span := range countedSpans(covers, signer.Term, from) {
		if span.Term == signer.Term && span.To < span.Last().Page().To {
			next.tail = span
		}
		if slices.Contains(t.dropped, span) {
			next.dropped = append(next.dropped, span)
			continue
		}
		part, ok := made[span]
		if !ok {
			data, err := signer.remembered(OfCounts, span, func() ([]byte, error) {
				counts, err := from.CountsIn(span)
				return Counts(counts).pack(), err
			})
			if err != nil {
				return Tally{}, err
			}
			part = signer.sign(OfCounts, span, data)
		}
		next.parts = append(next.parts, part)
		for bytes += len(part.Data); bytes > mostTallied; {
			bytes -= next.dropLargest()
		}
	}
	return next, nil
}

// dropLargest gives the bytes that it frees.
func (t *Tally) dropLargest() int {
	largest := slices.MaxFunc(t.parts, func(a, b Part) int { return len(a.Data) - len(b.Data) })
	t.parts = slices.DeleteFunc(t.parts, func(p Part) bool { return p.Name.Span[0] == largest.Name.Span[0] })
	t.dropped = append(t.dropped, largest.Name.Span[0])
	return len(largest.Data)
}

func countedSpans(covers event.Spans, open event.Term, from Counter) (spans []event.Span) {
	for _, span := range covers {
		for span.Valid() {
			end := Bounds(span.First()).To
			piece := event.Span{Term: span.Term, From: span.From, To: min(span.To, end)}
			if piece.Term == open && piece.To < end || from.Crowded(piece.First()) {
				spans = slices.AppendSeq(spans, event.Spans{piece}.ByPage())
			} else {
				spans = append(spans, piece)
			}
			span.From = piece.To + 1
		}
	}
	return spans
}

// Owed is the parts that a phone lacks and has room for. It needs none for the tail if it has the tail's index.
func (t Tally) Owed(phone event.PhoneID, has, indexed event.Spans, room int64) (owed []Part) {
	kept, _ := fitting(t.parts, phone, room)
	for _, p := range kept {
		span := p.Name.Span[0]
		if !has.Covers(span) && (span != t.tail || !indexed.Covers(span)) {
			owed = append(owed, p)
		}
	}
	return owed
}
