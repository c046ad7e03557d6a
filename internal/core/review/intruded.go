package review

import (
	"fmt"
	"slices"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/history"
	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
)

// Intruded is the events, in order, that a revoked phone got into the history through a server that had not heard of the
// revocation, and that no operator has accepted. One that lacks its body is a gap, and cannot be reviewed yet.
func Intruded(h *history.History) (ids []event.ID) {
	for _, m := range h.Roster.Members() {
		if m.Revoked && m.Line == m.Phone {
			ids = append(ids, h.Ledger.FirstStampedIn(m.Phone, m.Untrusted(h.Extent))...)
		}
	}
	ids = slices.DeleteFunc(ids, func(id event.ID) bool { return h.Roster.Reviewed()[id] || !h.HasEvent(id) })
	slices.SortFunc(ids, event.ID.Compare)
	return ids
}

// ReadIntruded reads those events.
func ReadIntruded(h *history.History) (events []event.Event, err error) {
	for _, id := range Intruded(h) {
		stamps := h.Ledger.Stamps(id)
		read, _ := h.Ledger.Reader(stamps[slices.IndexFunc(stamps, h.Ledger.Holds)].Span())
		entries, err := read()
		if err != nil {
			return nil, err
		}
		for i := range entries {
			events = append(events, entries[i].Event)
		}
	}
	return events, nil
}

// Exceptions is what a standing must say of the writing of revoked phones and servers.
func (q *Queue) Exceptions(table *clients.Table) (except []string) {
	members := q.history.Roster
	count := func(n int, what string) {
		if n > 0 {
			except = append(except, fmt.Sprintf("%d %s", n, what))
		}
	}
	count(len(Intruded(q.history)), "events in the history that a phone handed in after it was revoked; see `lifeboat review`")
	for _, h := range table.All {
		if h.Mirror != nil || !h.Member.Revoked {
			continue
		}
		if _, listed := members.Member(h.Member.Line); !listed {
			except = append(except, fmt.Sprintf("phone %s, enrolled by a revoked server", h.Member.Label))
		}
	}
	count(q.fromRetired(), "events from a copy of a retired phone; see `lifeboat review`")
	count(q.listedAndLacked(), "events that an earlier server held for review, until a phone that has them connects")
	return except
}

// fromRetired counts the held events of retired phones. Such a phone is no exception, unless a backup or a copy of it has
// turned up with writes.
func (q *Queue) fromRetired() (n int) {
	for _, id := range q.IDs() {
		if m, _ := q.history.Roster.Member(id.Phone); m.Retired {
			n++
		}
	}
	return n
}

// listedAndLacked counts the events that the roster names for review, and whose bodies this server lacks.
func (q *Queue) listedAndLacked() (n int) {
	for id := range q.history.Roster.Reviewed() {
		if _, has := q.sizes[held.Key(id)]; !has && !q.history.HasEvent(id) {
			n++
		}
	}
	return n
}
