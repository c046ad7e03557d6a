package event

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
)

// An edge is an event's reference to an earlier record, by id. A position changes when a record is sent again, accepted
// from review or imported, and a record that no server has stamped has none. Its id never changes.

const (
	// MaxEdges is the most ids that each of an event's two lists of edges takes for the rules of a chart.
	MaxEdges = 16
	// MaxShown is the most in the second list, which also has every record that only this event can put in order. That is
	// at most one for each phone that has written on the chart with no server, and a hub serves 512.
	MaxShown = 1024
)

// Replaces returns the ids of the records that the event replaces.
func (f Fields) Replaces() []ID { return slices.Collect(idsIn(f.Get(TagReplaces))) }

// Shown returns the ids of other records that the author was shown, and that bear on the event.
func (f Fields) Shown() []ID { return slices.Collect(idsIn(f.Get(TagShown))) }

// Edges yields the ids in both lists.
func (f Fields) Edges() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for _, tag := range [...]Tag{TagReplaces, TagShown} {
			for id := range idsIn(f.Get(tag)) {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// HasEdgeTo reports whether either list has an id.
func (f Fields) HasEdgeTo(id ID) bool {
	var room [3 * binary.MaxVarintLen64]byte
	if f == "" || !strings.Contains(string(f), string(AppendEdge(room[:0], id))) { // an id has one spelling, and a search is quicker than decoding
		return false
	}
	for named := range f.Edges() {
		if named == id {
			return true
		}
	}
	return false
}

// WithEdges returns the fields with both lists set. Each keeps its first MaxEdges different ids, so the most important
// should come first. The second then takes the latest records too. An id that is replaced is not listed as shown.
func (f Fields) WithEdges(replaces, shown []ID, latest ...ID) Fields {
	var kept []ID
	list := func(ids []ID, most int) string {
		var value []byte
		limit := len(kept) + most
		for _, id := range ids {
			if len(kept) < limit && id.wellFormed() && !slices.Contains(kept, id) {
				kept = append(kept, id)
				value = AppendEdge(value, id)
			}
		}
		return string(value)
	}
	f = f.With(TagReplaces, list(replaces, MaxEdges))
	return f.With(TagShown, list(shown, MaxEdges)+list(latest, MaxShown-MaxEdges))
}

// AppendEdge adds an id to a list of edges, as three numbers: the phone, the boot and the counter.
func AppendEdge(value []byte, id ID) []byte {
	return AppendNumbers(value, uint64(id.Phone), id.Boot, uint64(id.Counter))
}

// ParseEdges appends the ids in a list of edges. It reports false for a value that is not such a list.
func ParseEdges(ids []ID, value string) ([]ID, bool) {
	for value != "" {
		id, rest, ok := cutID(value)
		if !ok {
			return nil, false
		}
		ids, value = append(ids, id), rest
	}
	return ids, true
}

func idsIn(value string) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		id, rest, ok := cutID(value)
		for ok && yield(id) {
			id, rest, ok = cutID(rest)
		}
	}
}

func cutID(value string) (id ID, rest string, ok bool) {
	phone, rest, _ := cutNumber(value)
	boot, rest, _ := cutNumber(rest)
	counter, rest, ok := cutNumber(rest) // this fails too if an earlier one did
	id = ID{Phone: PhoneID(phone), Boot: boot, Counter: uint32(counter)}
	return id, rest, ok && max(phone, counter) <= math.MaxUint32 && id.wellFormed()
}

func (id ID) wellFormed() bool { return id.Counter != 0 && id.Boot>>BootBits == 0 }

// checkAsWritten says why an author may not give an event these fields, if it may not.
func (f Fields) checkAsWritten() error {
	if f == "" {
		return nil
	}
	switch _, notes := f.splitAt(FirstServerTag); {
	case len(f) > MaxAuthorFields:
		return fmt.Errorf("the event's fields are %d bytes; the limit is %d", len(f), MaxAuthorFields)
	case !f.Valid():
		return errors.New("the event's fields are malformed")
	case notes != "":
		return errors.New("the event has a field that only a server may add")
	}
	if !listsAtMost(f.Get(TagReplaces), MaxEdges) || !listsAtMost(f.Get(TagShown), MaxShown) {
		return fmt.Errorf("an event may give the ids of at most %d records that it replaces, and %d that its author was shown", MaxEdges, MaxShown)
	}
	return nil
}

func listsAtMost(value string, most int) bool {
	ids, ok := ParseEdges(make([]ID, 0, MaxEdges), value)
	return ok && len(ids) <= most
}
