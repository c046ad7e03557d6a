package review

import (
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/held"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A spare or a mirror has the wrappers among its runs. It is sent the records that have none, one message at a time, and stores
// them where its own queue will find them.

// mirrorBytes is about how much goes in one message.
const mirrorBytes = 256 << 10

// mirrored is what is known of the held records on one mirror.
type mirrored struct {
	has     map[event.ID]bool
	toSend  []event.ID
	counted int  // the queue's Count, when those were picked
	waiting bool // for the answer to a message

	stamps map[event.ID][]held.Stamp
	void   map[event.ID][]event.Position
}

// ResetMirror forgets what a mirror has said, at the end of its connection or of the term.
func (q *Queue) ResetMirror(c *clients.Session) { q.mirrors.Reset(c) }

// NoteMirrored takes a mirror's word for what it has stored.
func (q *Queue) NoteMirrored(c *clients.Session, list *wire.HeldForReview) {
	m := q.mirrors.Of(c)
	if m.has == nil {
		m.has = map[event.ID]bool{}
	}
	for _, id := range list.IDs {
		if q.Has(id) {
			m.has[id] = true
		}
	}
	if list.Asked {
		m.waiting = false
	}
}

// NextForMirror returns a function, safe on any goroutine, that reads the next message for a mirror. It is nil if none is due.
func (q *Queue) NextForMirror(c *clients.Session) func() (wire.Message, error) {
	m := q.mirrors.Of(c)
	if m.waiting {
		return nil
	}
	if len(m.toSend) == 0 && m.counted != q.Count() {
		q.pickForMirror(m)
	}
	var ids []event.ID
	for bytes := 0; len(m.toSend) > 0 && bytes < mirrorBytes && len(ids) < wire.MaxHeldNames; m.toSend = m.toSend[1:] {
		if id := m.toSend[0]; !m.has[id] {
			ids, bytes = append(ids, id), bytes+q.sizes[held.Key(id)]
		}
	}
	if m.waiting = len(ids) > 0; !m.waiting {
		return nil
	}
	st, stamps, void := q.store, m.stamps, m.void
	return func() (wire.Message, error) {
		var out wire.ForReview
		for _, id := range ids {
			if one, err := held.ReadCopy(st, id, stamps[id], void[id]); err == nil {
				out.Copies = append(out.Copies, one)
			} else if errors.Is(err, store.ErrUnreadable) {
				return nil, err
			}
		}
		return &out, nil
	}
}

// pickForMirror makes new maps each time, since a message that is being read has the last ones.
func (q *Queue) pickForMirror(m *mirrored) {
	lacked := slices.DeleteFunc(q.Unwrapped(), func(id event.ID) bool { return m.has[id] })
	if len(lacked) > 0 {
		voids, err := q.Voids()
		if err != nil {
			return // it is tried again
		}
		m.stamps, m.void = map[event.ID][]held.Stamp{}, map[event.ID][]event.Position{}
		for _, stamp := range slices.SortedFunc(maps.Keys(q.entries), held.Stamp.Compare) {
			m.stamps[stamp.ID] = append(m.stamps[stamp.ID], stamp)
		}
		for _, at := range slices.SortedFunc(maps.Keys(voids), event.Position.Compare) {
			m.void[voids[at]] = append(m.void[voids[at]], at)
		}
	}
	m.toSend, m.counted = lacked, q.Count()
}
