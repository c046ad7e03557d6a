package codec

// A step is fixed text, then a field's value. A shape is steps, of which only the last has no field.
type step struct {
	text  string
	field *field
}

type stepKey struct {
	text   string
	column *column
}

// A bodyKind has the shapes of one kind's bodies.
type bodyKind struct {
	shapes lexicon[symbol, []step]
	start  context
}

// A shapeCoder has the shapes so far, and the steps and fields that they are made of.
type shapeCoder struct {
	kinds      map[string]*bodyKind
	steps      lexicon[stepKey, step]
	fields     []*field
	afterStep  context
	fixedText  class
	references tree
	plans      tree
	fieldForms formTrees
}

func newShapeCoder(w *writer) shapeCoder {
	return shapeCoder{kinds: map[string]*bodyKind{}, afterStep: w.newContext(), fixedText: w.newClass()}
}

// shape codes the next body's shape, among those of its kind.
func (b *bodyCoder) shape(kind string) (symbol, []step) {
	k := b.kinds[kind]
	if k == nil {
		k = &bodyKind{start: b.newContext()}
		b.kinds[kind] = k
	}
	var key symbol
	if !b.decoding {
		key = b.survey.shapes[b.done]
	}
	s, isNew := k.shapes.code(b.model, key)
	if isNew {
		k.shapes.values[s] = b.newShape(k.start)
	}
	return s, k.shapes.values[s]
}

// newShape codes steps, each predicted by the one before.
func (b *bodyCoder) newShape(after context) (steps []step) {
	for b.spend(2) {
		var key stepKey
		if !b.decoding {
			key = b.survey.step(b.done, len(steps))
		}
		s, isNew := b.steps.code(b.model, key, after)
		if isNew {
			b.steps.values[s] = step{b.aside(key.text, b.fixedText), b.field(key.column)}
		}
		steps = append(steps, b.steps.values[s])
		after = b.afterStep.with(uint64(s))
		if b.steps.values[s].field == nil {
			break
		}
	}
	return steps
}

// field codes a reference to a field: none, a new one, or beyond that how far back it is.
func (b *bodyCoder) field(c *column) *field {
	const none, fresh = 0, 1
	reference := none
	switch {
	case c == nil:
		c = &column{}
	case c.number == 0:
		reference = fresh
	default:
		reference = fresh + 1 + len(b.fields) - c.number
	}
	reference = b.count(&b.references, reference, fresh+len(b.fields))
	switch reference {
	case none:
		return nil
	case fresh:
		b.fields = append(b.fields, b.newField(c))
		c.number = len(b.fields)
		return b.fields[len(b.fields)-1]
	}
	return b.fields[len(b.fields)+fresh-reference]
}

// newField codes a plan and a form. The plan is 0 if the field is not listed, or else 1 more than its guide,
// plus the number of fields between it and its leader.
func (b *bodyCoder) newField(c *column) *field {
	plan := int(one(c.listed)) + int(c.guide)
	if c.leader != nil {
		plan += len(b.fields) - c.leader.number
		if c.leader.number == 0 {
			plan = 1 + int(unguided) // the leader comes only in later bodies
		}
	}
	plan = b.count(&b.plans, plan, int(byField)+len(b.fields))
	f := &field{listed: plan > 0, guide: guide(min(max(plan-1, 0), int(byField))), guidance: b.newContext()}
	if f.guide == byField {
		f.leader = b.fields[len(b.fields)+int(byField)-plan]
	}
	f.token = b.formOf(&b.fieldForms, c.token)
	if f.token.form > phrase {
		f.series = b.newSeries()
	} else {
		f.class = b.newClass()
	}
	b.spend(40)
	return f
}
