package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
)

// pagePrefix starts the input of a page's fingerprint.
const pagePrefix = 'G'

// A layout sorts a page's entries by entity, and summarises them. It keeps its memory from one page to the next,
// so the summary's lists are valid only until then.
type layout struct {
	summary
	room      run.Room // for the entries
	canonical []byte   // what the page's fingerprint is the hash of: the prefix, then every entry in order
	piece     []byte   // of the file
	members   []member
	lists     []list // one for each entity
	byEntity  map[event.Entity]int
	byBoot    map[event.ID]int
	usedAt    time.Duration
}

// A member is where an entry lies in the canonical bytes, and the next member of its entity, if that is not zero.
type member struct{ from, to, next uint32 }

// A list is one entity's first and last members, and the bytes of them all.
type list struct{ first, last, size uint32 }

func newLayout() *layout {
	return &layout{byEntity: map[event.Entity]int{}, byBoot: map[event.ID]int{}}
}

// lay makes the summary of some entries, and readies their file.
func (y *layout) lay(entries []*event.Entry, slice sliceState) {
	y.reset(entries)
	y.SliceSeal, y.Lacking = slice.seal, slice.lacking
	for _, e := range entries {
		y.add(e)
	}
	y.Fingerprint = sha256.Sum256(y.canonical)
	var end uint32
	for _, l := range y.lists {
		end += l.size + sumSize
		y.Ends = append(y.Ends, end)
	}
}

func (y *layout) reset(entries []*event.Entry) {
	const typicalHeader = 128
	size := 0
	for _, e := range entries {
		size += typicalHeader + len(e.Body)
	}
	y.summary = summary{Entities: y.Entities[:0], Ends: y.Ends[:0], Authors: y.Authors[:0]}
	y.canonical = append(slices.Grow(y.canonical[:0], size), pagePrefix)
	y.members, y.lists = append(y.members[:0], member{}), y.lists[:0]
	clear(y.byEntity)
	clear(y.byBoot)
}

func (y *layout) add(e *event.Entry) {
	from := uint32(len(y.canonical))
	y.canonical = e.Append(y.canonical)
	at := e.Position.Span()
	y.Known = y.Known.Extend(at)
	if e.Body != nil {
		y.Held = y.Held.Extend(at)
	}
	if e.Body != nil || !e.Essential {
		y.Essential = y.Essential.Extend(at)
	}
	for _, entity := range e.Entities {
		y.addMember(entity, member{from: from, to: uint32(len(y.canonical))})
	}
	y.author(e.ID).add(e)
}

func (y *layout) addMember(entity event.Entity, m member) {
	n := uint32(len(y.members))
	y.members = append(y.members, m)
	if i, ok := y.byEntity[entity]; ok {
		l := &y.lists[i]
		y.members[l.last].next, l.last, l.size = n, n, l.size+m.to-m.from
		return
	}
	y.byEntity[entity] = len(y.lists)
	y.Entities, y.lists = append(y.Entities, entity), append(y.lists, list{n, n, m.to - m.from})
}

func (y *layout) author(id event.ID) *author {
	boot := id.OfBoot()
	i, ok := y.byBoot[boot]
	if !ok {
		i, y.byBoot[boot] = len(y.Authors), len(y.Authors)
		y.Authors = slices.Grow(y.Authors, 1)[:i+1]
		y.Authors[i] = author{Boot: boot, Stamps: y.Authors[i].Stamps[:0]}
	}
	return &y.Authors[i]
}

func (a *author) add(e *event.Entry) {
	if e.After.Counter != 0 {
		a.After = e.After
	}
	a.Stamps = binary.AppendVarint(a.Stamps, int64(e.ID.Counter)-int64(a.counter))
	a.Stamps = binary.AppendUvarint(a.Stamps, uint64(e.Position.Seq-a.seq))
	a.counter, a.seq = e.ID.Counter, e.Position.Seq
}

// write gives the file in pieces, so that it is never all in memory.
func (y *layout) write(w io.Writer) error {
	const pieceSize = 256 << 10
	y.piece = y.piece[:0]
	for _, l := range y.lists {
		if y.piece = y.appendGroup(y.piece, l); len(y.piece) >= pieceSize {
			if _, err := w.Write(y.piece); err != nil {
				return err
			}
			y.piece = y.piece[:0]
		}
	}
	y.piece = appendSummary(y.piece, &y.summary)
	_, err := w.Write(y.piece)
	return err
}

func (y *layout) appendGroup(b []byte, l list) []byte {
	start := len(b)
	for n := l.first; n != 0; n = y.members[n].next {
		b = append(b, y.canonical[y.members[n].from:y.members[n].to]...)
	}
	return appendSum(b, start)
}
