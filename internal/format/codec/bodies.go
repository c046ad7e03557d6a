package codec

import "lifeboat/internal/model/event"

// A guide is what predicts a listed field's value.
type guide uint8

const (
	unguided guide = iota
	byEntity
	byAuthor
	byShape
	byField
)

// A field is a place in bodies whose values are alike. A listed one keeps its values, so that one that comes again
// is a single symbol. Other values are spelt out: as text, or as one number or code if the field has a series.
type field struct {
	listed bool
	vocabulary
	values   [][]byte
	guide    guide
	leader   *field // for byField
	guidance context
	last     symbol // its latest value, plus one
	lastIn   int    // the body that had it

	class  class
	token  token
	series *series
}

// A bodyCoder codes each body as a shape, then the values of its fields. It knows nothing of JSON.
type bodyCoder struct {
	*writer
	shapeCoder
	survey  *survey // when encoding
	done    int     // bodies so far
	isApart odds
}

func newBodyCoder(w *writer, s *survey, buffer []byte) *bodyCoder {
	w.out = buffer[:0]
	return &bodyCoder{writer: w, survey: s, shapeCoder: newShapeCoder(w)}
}

func entityOf(e *event.Entry) context {
	if len(e.Entities) == 0 {
		return 0
	}
	return context(0).withText(e.Entities[0].Key)
}

// body codes the next body and returns it, or nil if it is empty.
func (b *bodyCoder) body(e *event.Entry) []byte {
	b.known = reading{entity: entityOf(e), clock: e.Time}
	shape, steps := b.shape(e.Kind)
	spots := b.survey.spotsOf(b.done)
	from := len(b.out)
	b.done++
	for i, s := range steps {
		b.out = append(b.out, s.text...)
		if !b.require(len(b.out) <= b.limit) || s.field == nil {
			break
		}
		var v spot
		if !b.decoding {
			v = spots[i]
		}
		if s.field.listed {
			b.listed(s.field, v, b.fact(s.field, e, shape))
		} else {
			b.spellOut(s.field, v)
		}
	}
	// Steps that add nothing would take time without bound.
	if n := len(b.out) - from; !b.require(n <= maxModelledBody && len(steps) <= n+1) || n == 0 {
		return nil
	}
	return b.out[from:len(b.out):len(b.out)]
}

// fact is what a field's guide knows.
func (b *bodyCoder) fact(f *field, e *event.Entry, shape symbol) uint64 {
	switch {
	case f.guide == byEntity:
		return uint64(b.known.entity)
	case f.guide == byAuthor:
		return uint64(e.ID.Phone)
	case f.guide == byShape:
		return uint64(shape)
	case f.guide == byField && f.leader.lastIn == b.done:
		return uint64(f.leader.last)
	}
	return 0
}

func (b *bodyCoder) listed(f *field, v spot, fact uint64) {
	contexts := []context{f.guidance.with(fact)}[:one(f.guide != unguided)]
	s, isNew := b.choose(&f.vocabulary, v.value, contexts...)
	f.last = s + 1
	f.lastIn = b.done
	if isNew {
		f.values = append(f.values, b.spellOut(f, v))
	} else {
		b.add(f.values[s])
	}
}

func (b *bodyCoder) spellOut(f *field, v spot) []byte {
	var text string
	if !b.decoding {
		text = v.column.values[v.value]
	}
	if f.series == nil {
		return b.text(text, f.class)
	}
	from := len(b.out)
	p := piece{token: f.token}
	if !b.decoding {
		p, _ = scanValue(text)
	}
	b.value(&p, f.series)
	return b.out[from:]
}
