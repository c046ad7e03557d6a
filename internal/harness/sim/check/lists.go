package check

import (
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// Care is what the judges of lists and charts are told about medicine.
type Care struct {
	InUse func(event.Entity) bool
	// Needs reports whether an early chart must have an event.
	Needs func(*event.Event) bool
}

// Lists checks a list of charts against the positions that it says its server held. It must have a line for each chart in
// use that has one of those, and for no other chart, and each line must count exactly that chart's.
// An early list is held to earlyList instead, and owes the given positions too.
func (r *Record) Lists(list *census.List, care Care, owed event.Spans) error {
	for _, span := range list.Header.Held.Union(list.Judged()) {
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			if r.stamps[at] == nil {
				return finding(ErrHidden, "the list of charts has %s, where no disk has anything", at)
			}
		}
	}
	if list.Early() {
		return r.earlyList(list, care, owed)
	}
	want := map[event.Entity]event.Spans{}
	r.eachNumber(list.Header.Held, func(_ *write, entity event.Entity, number event.Position) {
		if care.InUse(entity) {
			want[entity] = want[entity].Union(event.Spans{number.Span()})
		}
	})
	for _, line := range list.Lines {
		if !care.InUse(line.Entity) || !slices.Equal(line.Tally.Held, want[line.Entity]) {
			return finding(ErrHidden, "the list of charts gives %s as %v, and not %v", line.Entity.Key, line.Tally.Held, want[line.Entity])
		}
		delete(want, line.Entity)
	}
	if len(want) > 0 {
		return finding(ErrHidden, "the list of charts leaves out %v", want)
	}
	return nil
}

// earlyList checks that a list which does not say that it is partial has every chart in use, and that a line which is ready
// is of a chart in use, and counts every event that care needs. No line may count beyond its chart's end.
func (r *Record) earlyList(list *census.List, care Care, owed event.Spans) (err error) {
	r.eachNumber(owed.Union(list.Header.Held).Union(list.Judged()), func(w *write, entity event.Entity, _ event.Position) {
		line, listed := list.Find(entity)
		switch {
		case !listed && care.InUse(entity) && !list.Partial():
			err = finding(ErrHidden, "an early list of charts leaves out %s, and does not say that it is partial", entity.Key)
		case list.Ready(entity) && !care.InUse(entity):
			err = finding(ErrHidden, "an early list of charts has %s, which is not in use", entity.Key)
		case list.Ready(entity) && care.Needs(&w.Event) && !r.counted(w, entity, line.Tally.Held):
			err = finding(ErrHidden, "an early list of charts calls %s ready, and does not count %s", entity.Key, w)
		}
	})
	exist := map[event.Entity]event.Spans{}
	r.eachNumber(r.stamped(), func(_ *write, entity event.Entity, number event.Position) {
		exist[entity] = exist[entity].Union(event.Spans{number.Span()})
	})
	for _, line := range list.Lines {
		if extra := line.Tally.Held.Minus(exist[line.Entity].FromStart()); len(extra) > 0 {
			return finding(ErrHidden, "an early list of charts gives %s the entries %v, which nobody stamped", line.Entity.Key, extra)
		}
	}
	return err
}

// EarlyAnswer checks that a phone which has some numbers of a chart has each event that care needs, among the numbers that
// the server's answer stands for. Those at excused positions need not be there.
func (r *Record) EarlyAnswer(of event.Entity, has, stands, excused event.Spans, care Care) (err error) {
	r.eachNumber(r.stamped().Minus(excused), func(w *write, entity event.Entity, number event.Position) {
		if entity == of && stands.Has(number) && care.Needs(&w.Event) && !r.counted(w, entity, has) {
			err = finding(ErrHidden, "an early answer about %s stands for %s, and lacks it", entity.Key, w)
		}
	})
	return err
}

// counted reports whether any stamp of a write is among some numbers of an entity's chain.
func (r *Record) counted(w *write, entity event.Entity, numbers event.Spans) bool {
	return slices.ContainsFunc(w.stamps, func(at event.Position) bool {
		head := event.NewReader(r.heads[at]).Entry()
		return numbers.Has(census.Number(&head, entity))
	})
}

func (r *Record) stamped() event.Spans {
	var all []event.Span
	for at := range r.stamps {
		all = append(all, at.Span())
	}
	return event.SpansOf(all...)
}

// eachNumber visits the stamps at some positions, under each of their entities, with the number in that one's chain.
func (r *Record) eachNumber(set event.Spans, visit func(*write, event.Entity, event.Position)) {
	for _, span := range set {
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			if r.stamps[at] == nil {
				continue
			}
			head := event.NewReader(r.heads[at]).Entry()
			for i, entity := range head.Entities {
				visit(r.stamps[at], entity, event.Position{Term: at.Term, Seq: head.Counts[i]})
			}
		}
	}
}
