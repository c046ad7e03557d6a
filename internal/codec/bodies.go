package codec

import "lifeboat/internal/event"

// A guide is what predicts a listed field's value.
type guide uint8

const (
	unguided guide = iota
	byEntity
	byAuthor
	byShape
	byField
)

// A field is a place in bodies whose values are alike. A listed one keeps its values, so that one that comes again is
// a single symbol. Any other value is text.
type field struct {
	vocabulary
	values          []extent
	listed          bool
	guide           guide
	leader          *field // for byField
	last            symbol // its latest value, plus one
	lastIn          int    // the body that had it
	start, guidance context
}

// A step is fixed text, then a field's value. A shape is steps, of which only the last has no field.
type step struct {
	text  string
	field *field
}

type stepKey struct {
	text   string
	column *column
}

// A kind has the shapes of one kind's bodies.
type kind struct {
	shapes lexicon[symbol, []step]
	start  context
}

// A bodyCoder codes each body as a shape, then the values of its fields.
type bodyCoder struct {
	writer
	survey *survey // only when encoding
	kinds  map[string]*kind
	steps  lexicon[stepKey, step]
	fields []*field
	done   int // bodies so far

	stepRoot, fixedText     context
	fieldRefs, plans, leads tree
}

func newBodyCoder(m *model, size int, s *survey) *bodyCoder {
	b := &bodyCoder{writer: newWriter(m, size), survey: s, kinds: map[string]*kind{}}
	b.out, b.stepRoot, b.fixedText = make([]byte, 0, size), m.newContext(), m.newContext()
	return b
}

func entityOf(e *event.Entry) context {
	if len(e.Entities) == 0 {
		return 0
	}
	return context(0).withText(e.Entities[0].Key)
}

// body codes the next body, and returns where it is in out.
func (b *bodyCoder) body(e *event.Entry) extent {
	b.setting = setting{entity: entityOf(e), time: e.Time}
	shape, steps := b.shape(e.Kind)
	var spots []spot
	if !b.decoding {
		spots = b.survey.spotsOf(b.done)
	}
	b.done++
	from := len(b.out)
	for _, s := range steps {
		if b.out = append(b.out, s.text...); !b.require(len(b.out) <= b.limit) || s.field == nil {
			break
		}
		var v spot
		if !b.decoding {
			v, spots = nextVarying(spots)
		}
		b.value(s.field, v, e, shape)
	}
	return extent{uint32(from), uint32(len(b.out))}
}

func nextVarying(spots []spot) (spot, []spot) {
	for i, v := range spots {
		if !v.column.constant {
			return v, spots[i+1:]
		}
	}
	return spot{}, nil
}

func (b *bodyCoder) value(f *field, v spot, e *event.Entry, shape symbol) {
	var text string
	if !b.decoding {
		text = v.column.values[v.value]
	}
	if !f.listed {
		b.text(text, f.start)
		return
	}
	var isNew bool
	if f.guide == unguided {
		v.value, isNew = b.choose(&f.vocabulary, v.value)
	} else {
		v.value, isNew = b.choose(&f.vocabulary, v.value, f.guidance.with(b.fact(f, e, shape)))
	}
	if f.last, f.lastIn = v.value+1, b.done; isNew {
		f.values = append(f.values, b.text(text, f.start))
	} else {
		b.repeat(f.values[v.value])
	}
}

func (b *bodyCoder) fact(f *field, e *event.Entry, shape symbol) uint64 {
	switch {
	case f.guide == byEntity:
		return uint64(b.entity)
	case f.guide == byAuthor:
		return uint64(e.ID.Phone)
	case f.guide == byShape:
		return uint64(shape)
	case f.leader.lastIn == b.done:
		return uint64(f.leader.last)
	}
	return 0
}

func (b *bodyCoder) shape(name string) (symbol, []step) {
	k := b.kinds[name]
	if k == nil {
		k = &kind{start: b.newContext()}
		b.kinds[name] = k
	}
	var key symbol
	if !b.decoding {
		key = b.survey.shapes[b.done]
	}
	shape, isNew := k.shapes.code(b.model, key)
	if isNew {
		k.shapes.values[shape] = b.newShape(k.start)
	}
	return shape, k.shapes.values[shape]
}

// newShape codes steps, each predicted by the one before.
func (b *bodyCoder) newShape(after context) (steps []step) {
	var body string
	var spots []spot
	if !b.decoding {
		body, spots = b.survey.bodies[b.done], b.survey.spotsOf(b.done)
	}
	for at := int32(0); !b.failed; {
		var v spot
		if v, spots = nextVarying(spots); v.column == nil {
			v.from = int32(len(body))
		}
		key := stepKey{body[at:v.from], v.column}
		s, isNew := b.steps.code(b.model, key, after)
		if isNew {
			b.steps.values[s] = step{b.aside(key.text, b.fixedText), b.fieldOf(key.column)}
		}
		b.spend(1)
		steps, at, after = append(steps, b.steps.values[s]), v.to, b.stepRoot.with(uint64(s))
		if b.steps.values[s].field == nil {
			break
		}
	}
	return steps
}

// fieldOf codes a reference to a field: none, a new one with its plan, or an earlier one.
func (b *bodyCoder) fieldOf(c *column) *field {
	const none, fresh = 0, 1
	ref := none
	switch {
	case c == nil:
		c = &column{}
	case c.number == 0:
		ref = fresh
	default:
		ref = fresh + 1 + len(b.fields) - c.number
	}
	switch ref = b.count(&b.fieldRefs, ref, fresh+len(b.fields)); ref {
	case none:
		return nil
	case fresh:
		b.fields = append(b.fields, b.newField(c))
		c.number = len(b.fields)
		return b.fields[len(b.fields)-1]
	}
	return b.fields[len(b.fields)+fresh-ref]
}

// newField codes a plan: 0 for text, 1 more than the guide for a list, or beyond that how far back its leader is.
func (b *bodyCoder) newField(c *column) *field {
	plan := int(one(c.listed)) + int(c.guide)
	if c.leader != nil {
		if plan += len(b.fields) - c.leader.number; c.leader.number == 0 {
			plan = 1
		}
	}
	plan = b.count(&b.plans, plan, int(byField)+len(b.fields))
	f := &field{listed: plan > 0, guide: guide(min(max(plan-1, 0), int(byField))), start: b.newContext(), guidance: b.newContext()}
	if f.guide == byField {
		f.leader = b.fields[len(b.fields)+int(byField)-plan]
	}
	b.spend(64)
	return f
}
