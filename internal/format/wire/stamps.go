package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// An app has its ward's care as posts before a server has stamped it. So a request for a chart names the events that the
// app has there without stamps, and the answer gives those their stamps alone.

// A mark is the start of the digest of an event's canonical bytes. It is short, since a Stamps has a sum that shows when
// two events have the same.
type mark [3]byte

// mostMarks is how many events one request names.
const mostMarks = 1024

// markOf also gives the event's part in a sum.
func markOf(e *event.Event) (mark, uint64) {
	digest := event.Digest(e.Append(nil))
	return mark(digest[8:]), binary.BigEndian.Uint64(digest[:])
}

// Marks names some events, end to end.
type Marks []byte

// MarksOf names those of a chart's entries that have no stamp.
func MarksOf(entries []event.Entry) (marks Marks) {
	for i := range entries {
		if e := &entries[i]; e.Position.Seq == 0 && e.Body != nil && len(marks) < mostMarks*len(mark{}) {
			m, _ := markOf(&e.Event)
			marks = append(marks, m[:]...)
		}
	}
	return marks
}

// split ignores any bytes beyond the last whole mark.
func (marks Marks) split() (all []mark) {
	for ; len(marks) >= len(mark{}) && len(all) < mostMarks; marks = marks[len(mark{}):] {
		all = append(all, mark(marks))
	}
	return all
}

// Stamps stands for some entries of an answer, whose events the phone has.
type Stamps struct {
	_     struct{} `cbor:",toarray"`
	Marks Marks
	Sum   uint64 // of the first eight bytes of those events' digests
	// Steps is deflated varints, in the order of the stampFields. Each field has one for each mark, and the last has one
	// for each entity of each event. Each is what to add to the one before it in its field.
	Steps []byte
}

// stampFields is the numbers in some stamps, field by field, since like ones deflate well together.
type stampFields [6][]int64

// The fields.
const (
	wholeBefore = iota // how many of the entries that are sent whole go ahead of it
	stampTerm
	stampSeq
	stampTime
	stampEssential
	stampCounts
)

// ErrUnmatched says that a phone does not have just the events that some stamps are for.
var ErrUnmatched = errors.New("the stamps are for other events")

// Strip takes out of some entries those whose events are named, and gives their stamps. Those are nil if there are none.
func (marks Marks) Strip(entries []event.Entry) (whole []event.Entry, _ *Stamps) {
	named := map[mark]bool{}
	for _, m := range marks.split() {
		named[m] = true
	}
	if len(named) == 0 {
		return entries, nil
	}
	var stamps Stamps
	var fields stampFields
	for _, e := range entries {
		m, part := markOf(&e.Event)
		if !named[m] || e.Body == nil {
			whole = append(whole, e)
			continue
		}
		delete(named, m)
		stamps.Marks = append(stamps.Marks, m[:]...)
		stamps.Sum += part
		fields.add(&e, len(whole))
	}
	if len(stamps.Marks) == 0 {
		return entries, nil
	}
	stamps.Steps = fields.steps()
	return whole, &stamps
}

func (f *stampFields) add(e *event.Entry, whole int) {
	var essential int64
	if e.Essential {
		essential = 1
	}
	for field, n := range [...]int64{
		wholeBefore: int64(whole), stampTerm: int64(e.Position.Term), stampSeq: int64(e.Position.Seq), stampTime: e.Stamped, stampEssential: essential,
	} {
		f[field] = append(f[field], n)
	}
	for _, count := range e.Counts {
		f[stampCounts] = append(f[stampCounts], int64(count))
	}
}

func (f *stampFields) steps() []byte {
	var steps []byte
	for _, field := range f {
		var last int64
		for _, n := range field {
			steps, last = binary.AppendVarint(steps, n-last), n
		}
	}
	return pack.Deflate(steps)
}

// Join undoes Strip. It looks for the events among the entries of the phone's chart, where they may have been stamped since.
func (s *Stamps) Join(whole, chart []event.Entry) (entries []event.Entry, err error) {
	events, err := s.find(chart)
	if err != nil {
		return nil, err
	}
	f, err := s.fields(events)
	if err != nil {
		return nil, err
	}
	var taken int64
	counts := f[stampCounts]
	for i, e := range events {
		entry := event.Entry{Event: e, Stamped: f[stampTime][i], Essential: f[stampEssential][i] != 0}
		entry.Position = event.Position{Term: event.Term(f[stampTerm][i]), Seq: uint32(f[stampSeq][i])}
		for _, count := range counts[:len(e.Entities)] {
			entry.Counts = append(entry.Counts, uint32(count))
		}
		counts = counts[len(e.Entities):]
		before := f[wholeBefore][i]
		if before < taken || before > int64(len(whole)) || !entry.Position.Span().Valid() || slices.Max(entry.Counts) > event.MaxSeq {
			return nil, event.ErrMalformed
		}
		entries = append(append(entries, whole[taken:before]...), entry)
		taken = before
	}
	return append(entries, whole[taken:]...), nil
}

// find gives the event of each mark. It reads a chart from its end, where the unstamped entries are.
func (s *Stamps) find(chart []event.Entry) ([]event.Event, error) {
	marks := s.Marks.split()
	sought := map[mark]int{}
	for i, m := range marks {
		sought[m] = i
	}
	events := make([]event.Event, len(marks))
	var found int
	var sum uint64
	for i := len(chart) - 1; i >= 0 && len(sought) > 0; i-- {
		m, part := markOf(&chart[i].Event)
		if at, wanted := sought[m]; wanted && chart[i].Body != nil {
			delete(sought, m)
			events[at] = chart[i].Event
			found++
			sum += part
		}
	}
	if found < len(marks) || sum != s.Sum {
		return nil, ErrUnmatched
	}
	return events, nil
}

// fields decodes the steps of some events' stamps.
func (s *Stamps) fields(events []event.Event) (f stampFields, _ error) {
	entities := 0
	for i := range events {
		entities += len(events[i].Entities)
	}
	steps, err := pack.Inflate(s.Steps, int64(len(f)*entities*binary.MaxVarintLen64))
	if err != nil {
		return f, err
	}
	for field := range f {
		size := len(events)
		if field == stampCounts {
			size = entities
		}
		var last int64
		for range size {
			step, n := binary.Varint(steps)
			if n <= 0 {
				return f, event.ErrMalformed
			}
			steps, last = steps[n:], last+step
			f[field] = append(f[field], last)
		}
	}
	return f, nil
}
