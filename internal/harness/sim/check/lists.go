package check

import (
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// Lists checks a list of charts against the positions that it says its server held. It must have a line for each chart in
// use that has one of those, and for no other chart, and each line must count exactly that chart's.
func (r *Record) Lists(list *census.List, inUse func(event.Entity) bool) error {
	want := map[event.Entity]event.Spans{}
	for _, span := range list.Header.Held {
		for at := span.First(); at.Seq <= span.To; at.Seq++ {
			if r.stamps[at] == nil {
				return finding(ErrHidden, "the list of charts has %s, where no disk has anything", at)
			}
			head := event.NewReader(r.heads[at]).Entry()
			for i, entity := range head.Entities {
				if inUse(entity) {
					want[entity] = want[entity].Union(event.Spans{{Term: at.Term, From: head.Counts[i], To: head.Counts[i]}})
				}
			}
		}
	}
	for _, line := range list.Lines {
		if !inUse(line.Entity) || !slices.Equal(line.Tally.Held, want[line.Entity]) {
			return finding(ErrHidden, "the list of charts gives %s as %v, and not %v", line.Entity.Key, line.Tally.Held, want[line.Entity])
		}
		delete(want, line.Entity)
	}
	if len(want) > 0 {
		return finding(ErrHidden, "the list of charts leaves out %v", want)
	}
	return nil
}
