package wire

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// An Outline says what each chart has at some positions, without the entries.
type Outline struct {
	Groups []OutlineGroup
	// Writes has the ShortID of each record of care at those positions. It is given only with OutlineOnly.
	// It tells a phone which of its records to add up. Only a group's sum shows that it has the right ones.
	Writes stretch.Ranges
}

// An OutlineGroup is some charts that are checked together, since a sum takes more bytes than all else of a chart.
type OutlineGroup struct {
	Charts []ChartOutline
	// Care is the sum of the CareMarks of their care. It is zero if they have none, and with CareOnly, which brings it.
	Care uint64
}

// A ChartOutline is one chart's part of an Outline.
type ChartOutline struct {
	Entity  event.Entity
	Numbers event.Spans // of its entries, as in a census.Tally
}

// Tally is the entries that the outline speaks for.
func (o ChartOutline) Tally() census.Tally { return census.Tally{Held: o.Numbers} }

// CareMark is the same for a post and for its stamped copy on one chart, and differs for any other record or chart.
func CareMark(e *event.Event, chart event.Entity) uint64 {
	marked := event.Event{ID: e.ID, Time: e.Time, Entities: []event.Entity{chart}, Kind: e.Kind, Body: e.Body}
	digest := event.Digest(marked.Append(nil))
	return binary.BigEndian.Uint64(digest[:])
}

// ShortID has three bytes in place of an id's phone and boot. Two boots that share those cost only a fetch of some care.
func ShortID(id event.ID) event.ID {
	const bits, scatter = 24, 0x9e3779b97f4a7c15
	mixed := (id.Boot*scatter + uint64(id.Phone)) * scatter
	return event.ID{Phone: event.PhoneID(mixed>>(64-bits)) + 1, Counter: id.Counter}
}

// A packedOutline leaves out all that a list of the charts in use says, and has like numbers together.
type packedOutline struct {
	_    struct{} `cbor:",toarray"`
	List census.Edition

	// These have an item for each group.
	Sizes []uint32
	Care  []uint64

	// These have an item for each chart.
	Lines []int32  // how far its line is from the one before
	Last  []uint32 // its numbers are so many of its line's last, or are the next of Others if this is zero

	Others []event.Spans

	// These have an item for each range of writes.
	Authors []uint32 // how far its ShortID is from the one before
	From    []uint32
	More    []uint32 // how many follow the first
}

// PackOutline sets the message's outline, for a phone that has some list. Each of its charts must be on that.
func (n *News) PackOutline(o Outline, list *census.List) {
	packed := packedOutline{List: list.Header.Edition}
	previous := 0
	for _, group := range o.Groups {
		packed.Sizes = append(packed.Sizes, uint32(len(group.Charts)))
		packed.Care = append(packed.Care, group.Care)
		for _, chart := range group.Charts {
			line, _ := list.IndexOf(chart.Entity)
			last := chart.Numbers.Len()
			if last == 0 || !slices.Equal(chart.Numbers, lastOf(list.Lines[line].Tally.Held, last)) {
				last, packed.Others = 0, append(packed.Others, chart.Numbers)
			}
			packed.Lines = append(packed.Lines, int32(line-previous))
			packed.Last = append(packed.Last, uint32(last))
			previous = line
		}
	}
	var author event.PhoneID
	for _, r := range o.Writes {
		packed.Authors = append(packed.Authors, uint32(r.Phone-author))
		packed.From = append(packed.From, r.From)
		packed.More = append(packed.More, r.To-r.From)
		author = r.Phone
	}
	n.Outline = pack.Deflate(pack.Encode(packed))
}

// UnpackOutline gives it back, with the same list.
func (n *News) UnpackOutline(list *census.List) (o Outline, err error) {
	if len(n.Outline) == 0 {
		return o, nil
	}
	encoded, err := pack.Inflate(n.Outline, MaxChart)
	if err != nil {
		return o, err
	}
	var packed packedOutline
	if err := pack.Decode(encoded, &packed); err != nil {
		return o, err
	}
	charts, chartsErr := packed.charts(list)
	groups, groupsErr := packed.groups(charts)
	writes, writesErr := packed.writes()
	if err := cmp.Or(chartsErr, groupsErr, writesErr); err != nil {
		return o, err
	}
	return Outline{Groups: groups, Writes: writes}, nil
}

func (p packedOutline) charts(list *census.List) (charts []ChartOutline, _ error) {
	if p.List != list.Header.Edition || len(p.Last) != len(p.Lines) {
		return nil, event.ErrMalformed
	}
	var index int64
	for i, gap := range p.Lines {
		if index += int64(gap); index < 0 || index >= int64(len(list.Lines)) || p.Last[i] == 0 && len(p.Others) == 0 {
			return nil, event.ErrMalformed
		}
		line := list.Lines[index]
		numbers := lastOf(line.Tally.Held, int(p.Last[i]))
		if p.Last[i] == 0 {
			numbers, p.Others = p.Others[0], p.Others[1:]
		}
		charts = append(charts, ChartOutline{Entity: line.Entity, Numbers: numbers})
	}
	return charts, nil
}

func (p packedOutline) groups(charts []ChartOutline) (groups []OutlineGroup, _ error) {
	for i, size := range p.Sizes {
		if i >= len(p.Care) || int64(size) > int64(len(charts)) {
			return nil, event.ErrMalformed
		}
		groups, charts = append(groups, OutlineGroup{Charts: charts[:size], Care: p.Care[i]}), charts[size:]
	}
	return groups, nil
}

func (p packedOutline) writes() (writes stretch.Ranges, _ error) {
	if len(p.From) != len(p.Authors) || len(p.More) != len(p.Authors) {
		return nil, event.ErrMalformed
	}
	var author event.PhoneID
	for i, gap := range p.Authors {
		author += event.PhoneID(gap)
		writes = append(writes, stretch.Range{Phone: author, From: p.From[i], To: p.From[i] + p.More[i]})
	}
	if !writes.Valid() {
		return nil, event.ErrMalformed
	}
	return writes, nil
}

// lastOf is the last n of some numbers, or all of them if they are fewer.
func lastOf(numbers event.Spans, n int) (last event.Spans) {
	for _, span := range slices.Backward(numbers) {
		if n <= 0 {
			break
		}
		span.From += uint32(max(0, span.Len()-n))
		n -= span.Len()
		last = append(last, span)
	}
	slices.Reverse(last)
	return last
}
