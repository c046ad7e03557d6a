package event

// A Thinner drops entries that a reader has no use for, so that a long chart need never be all in memory. It is called
// one or more times, each time with what it last returned followed by the chart's next entries. It may reuse the slice.
type Thinner func([]Entry) []Entry

// A ChartReader gives what a thinner leaves of one entity's entries. With no thinner, it gives them all.
type ChartReader func(Entity, Thinner) ([]Entry, error)

// EntryWeight is about the memory that an entry takes while its chart is folded, apart from its body.
const EntryWeight = 440

// Weight is about the memory that the entry takes while its chart is folded.
func (e *Entry) Weight() int {
	const perSpan, perEntity = 16, 64
	return EntryWeight + len(e.Body) + len(e.Fields) + perSpan*(len(e.Seen.All)+len(e.Seen.Essential)) + perEntity*(len(e.Entities)-1)
}
