package history

import (
	"crypto/sha256"
	"encoding/binary"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A history may have hundreds of thousands of gaps, and every read and every turn asks about them. But a new stamp changes
// none of them, so the answers are kept until something else changes.

// A Past is the same for as long as a history only takes stamps in its open term.
type Past struct {
	history *History
	roster  int
	pages   uint64
	term    event.Term
	// These count the positions of other terms.
	extent, stamped, void int
}

// Past is cheap enough to ask for at every turn.
func (h *History) Past() Past {
	term := h.Term()
	earlier := func(set event.Spans) int { return set.Len() - set.OfTerm(term).Len() }
	return Past{
		history: h, roster: h.Roster.Length(), pages: h.Ledger.PagesVersion(), term: term,
		extent: earlier(h.Extent), stamped: earlier(h.Stamped()), void: earlier(h.Void),
	}
}

// A Memo keeps a value that rests on a history's Past alone. The zero value is ready to use.
type Memo[T any] struct {
	past  Past
	value T
}

// Get calls work only if the Past has changed since it last did.
func (m *Memo[T]) Get(h *History, work func() T) T {
	if past := h.Past(); past != m.past {
		m.value = work()
		m.past = past
	}
	return m.value
}

// Lines is the roster's members by their lines. The map is never changed, so any goroutine may keep it.
func (h *History) Lines() map[event.PhoneID]roster.Member {
	return h.lines.Get(h, func() map[event.PhoneID]roster.Member {
		lines := make(map[event.PhoneID]roster.Member, h.Roster.Size())
		for _, m := range h.Roster.Members() {
			lines[m.Line] = m
		}
		return lines
	})
}

// WrittenOffSum stands for the written-off positions, where it matters only whether they have changed.
func (h *History) WrittenOffSum() event.Hash {
	return h.writtenOffSum.Get(h, func() event.Hash {
		var spans []byte
		for _, s := range h.Roster.WrittenOff() {
			spans = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(spans, uint64(s.Term)), uint64(s.From)), uint64(s.To))
		}
		return sha256.Sum256(spans)
	})
}
