package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// An entry has a row in the group of each of its entities, so that a chart is read from one place. A heavy entry on many
// charts would make the file many times larger than its page. It is shared instead: its row is in its first entity's
// group, and each other group has only a pointer:
//
//	flags, sequence number, the place of the group that has the row

// mostRepeated is the most bytes that one entry may add to a file by being on several charts.
const mostRepeated = 2 << 10

// errShared means that a page's bodies cannot go in a supplement, which has no pointers.
var errShared = errors.New("an entry is too heavy to repeat")

// weightOf is the bytes of an event that its author chooses: its body and its names.
func weightOf(e *event.Event) int { return e.BodyBytes() + e.NameBytes() }

func isShared(e *event.Entry) bool {
	return len(e.Entities) > 1 && (len(e.Entities)-1)*weightOf(&e.Event) > mostRepeated
}

// addPointer has a list point to the row of an entry in another group.
func (y *layout) addPointer(l *list, e *event.Entry, place int) {
	rows := l.appendSeq(append(y.rows, isPointer), e)
	y.link(l, binary.AppendUvarint(rows, uint64(place)), nil)
	l.borrowed += uint32(weightOf(&e.Event))
}

// pointers is the entries of a chart that are still to be read from other groups: by group, their indexes in the chart.
type pointers map[uint32][]int

// follow fills in the entries, which have only their sequence numbers.
func (p pointers) follow(fileCache store.FileCache, b *contents, chart []event.Entry) error {
	var r rowReader
	for place, wanted := range p {
		if int(place) >= len(b.Ends) {
			return store.ErrDamaged
		}
		rows, err := b.readGroup(fileCache, place)
		if err != nil {
			return err
		}
		for r.start(rows, nil); r.more() && len(wanted) > 0; {
			var e event.Entry
			if _, elsewhere := r.next(&e, b); !elsewhere && e.Position.Seq == chart[wanted[0]].Position.Seq {
				e.Body = bytes.Clone(e.Body) // or the other chart's rows would stay in memory with it
				chart[wanted[0]] = e
				wanted = wanted[1:]
			}
		}
		if r.bad || len(wanted) > 0 {
			return store.ErrDamaged
		}
	}
	return nil
}

func anyShared(entries []*event.Entry) bool { return slices.ContainsFunc(entries, isShared) }
