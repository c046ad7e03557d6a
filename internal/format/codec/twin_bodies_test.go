package codec_test

import (
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"lifeboat/internal/model/event"
)

// This file is the twin's "Stored and zipped" bodies, and its "Modelled bodies".

func twinBodies(data []byte, entries []*event.Entry) {
	format := data[0]
	_, sizeBytes := binary.Uvarint(data[1:])
	switch format {
	case 1:
		data = data[1:]
		for _, e := range entries {
			e.Body, data = cutBytes(data)
		}
	case 2:
		unzipper, _ := zstd.NewReader(nil)
		defer unzipper.Close()
		stored, _ := unzipper.DecodeAll(data[1+sizeBytes:], []byte{1})
		twinBodies(stored, entries)
	default:
		setApart, streams := cutBytes(data[1+sizeBytes:])
		if others := newBodyTwin(newTwin(format, streams)).bodies(entries); len(others) > 0 {
			twinBodies(setApart, others)
		}
	}
}

type step struct {
	text  string
	field *field
}

type field struct {
	token
	number, plan, class int
	guidance            uint64
	values              []string
}

type bodyKind struct {
	start  uint64
	shapes [][]step
}

type bodyTwin struct {
	*twin
	afterStep uint64
	fixed     int
	kinds     map[string]*bodyKind
	steps     []step
	fields    []*field
	latest    map[int]int // by field: 1 + the symbol that it last chose in this body
}

func newBodyTwin(t *twin) *bodyTwin {
	return &bodyTwin{twin: t, afterStep: t.fresh(), fixed: t.class(), kinds: map[string]*bodyKind{}}
}

// bodies returns the entries whose bodies are set apart.
func (b *bodyTwin) bodies(entries []*event.Entry) (apart []*event.Entry) {
	for _, e := range entries {
		if b.flag("apart") {
			apart = append(apart, e)
			continue
		}
		b.time = e.Time
		b.before = 0
		b.entity = 0
		if len(e.Entities) > 0 {
			b.entity = hash(e.Entities[0].Key)
		}
		b.latest = map[int]int{}
		if b.kinds[e.Kind] == nil {
			b.kinds[e.Kind] = &bodyKind{start: b.fresh()}
		}
		k := b.kinds[e.Kind]
		steps, shape := chosen(b.stream, &k.shapes, name("shapes", e.Kind), func() []step { return b.shape(k.start) })
		for _, s := range steps {
			e.Body = append(e.Body, s.text...)
			if s.field != nil {
				e.Body = append(e.Body, b.value(s.field, e, shape)...)
			}
		}
	}
	return apart
}

func (b *bodyTwin) shape(c uint64) (steps []step) {
	for {
		s, symbol := chosen(b.stream, &b.steps, "steps", b.step, c)
		steps = append(steps, s)
		if s.field == nil {
			return steps
		}
		c = with(b.afterStep, uint64(symbol))
	}
}

func (b *bodyTwin) step() step {
	text := b.text(b.fixed)
	switch reference := b.count("references"); reference {
	case 0:
		return step{text, nil}
	case 1:
		f := &field{number: len(b.fields), plan: b.count("plans"), guidance: b.fresh(), token: b.form("fields")}
		if f.form < 2 {
			f.class = b.class()
		}
		b.fields = append(b.fields, f)
		return step{text, f}
	default:
		return step{text, b.fields[len(b.fields)-(reference-1)]}
	}
}

func (b *bodyTwin) value(f *field, e *event.Entry, shape int) string {
	own := name("field", f.number)
	spell := func() string {
		if f.form >= 2 {
			return b.follows(f.token, own)
		}
		return b.text(f.class)
	}
	if f.plan == 0 {
		return spell()
	}
	var contexts []uint64
	if f.plan > 1 {
		facts := []uint64{2: b.entity, 3: uint64(e.ID.Phone), 4: uint64(shape), 5: uint64(b.latest[f.number-(f.plan-4)])}
		contexts = append(contexts, with(f.guidance, facts[min(f.plan, 5)]))
	}
	value, symbol := chosen(b.stream, &f.values, own, spell, contexts...)
	b.latest[f.number] = 1 + symbol
	return value
}
