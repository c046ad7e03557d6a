package review

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/held"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Intruded is the events, in order, that a revoked phone or token got into the history through a server that had not heard of the
// revocation, and that no operator has accepted. One that lacks its body is a gap, and cannot be reviewed yet.
// A phone counts as revoked here for any time in which it was not a carer's.
func (q *Queue) Intruded() (ids []event.ID) {
	h := q.history
	if records := h.Roster.Vector().Len(); q.cleared == nil || records != q.clearedUnder {
		q.cleared, q.clearedUnder = map[event.PhoneID]int{}, records
	}
	members := h.Roster.Members()
	for i := range members {
		m := &members[i]
		if !m.LostItsRight() || m.Line != m.Phone || q.isCleared(m) {
			continue
		}
		untrusted := m.AfterItsRight(h.Extent)
		for _, id := range h.Ledger.FirstStampedIn(m.Phone, untrusted) {
			if !h.Roster.Reviewed()[id] && !m.Written.Has(id) && !m.WrittenAsCarer.Has(id) && h.HasEvent(id) && !q.knownBefore(id, untrusted) {
				ids = append(ids, id)
			}
		}
	}
	for _, id := range slices.AppendSeq(q.byRevokedTokens(), maps.Keys(h.Roster.Flagged())) {
		if !h.Roster.Reviewed()[id] && h.HasEvent(id) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, event.ID.Compare)
	return slices.Compact(ids)
}

// isCleared reports whether a revoked phone has no untrusted stamp. It remembers that, since a long mission retires a thousand
// phones, and every read asks about them all.
func (q *Queue) isCleared(m *roster.Member) bool {
	l := q.history.Ledger
	revision := l.RevisionOf(m.Phone)
	if q.cleared[m.Phone] != revision && len(l.FirstStampedIn(m.Phone, m.AfterItsRight(l.Known()))) == 0 {
		q.cleared[m.Phone] = revision
	}
	return q.cleared[m.Phone] == revision
}

// byRevokedTokens is the events at the roster's doubted positions. To find them is to look at every outside write, so
// that is done only when more of them are held.
func (q *Queue) byRevokedTokens() []event.ID {
	doubted := q.history.Roster.Doubted()
	if held := q.history.Ledger.Held(doubted); !slices.Equal(held, q.doubtedHeld) {
		q.doubted, q.doubtedHeld = q.history.Ledger.FirstStampedIn(0, doubted), held
	}
	return slices.Clip(q.doubted)
}

// knownBefore reports whether an event has a later stamp that its phone's revocation trusts. The two are compared, since a
// thief could give an old id to something new.
func (q *Queue) knownBefore(id event.ID, untrusted event.Spans) bool {
	stamps := slices.DeleteFunc(q.history.Ledger.Stamps(id), func(at event.Position) bool { return !q.history.Ledger.Holds(at) })
	i := slices.IndexFunc(stamps, func(at event.Position) bool { return !untrusted.Has(at) })
	if i <= 0 {
		return i == 0
	}
	pair := [2]event.Position{stamps[0], stamps[i]}
	if _, compared := q.alike[pair]; !compared {
		first, errFirst := q.eventAt(pair[0])
		trusted, errTrusted := q.eventAt(pair[1])
		if errFirst != nil || errTrusted != nil {
			return false
		}
		q.alike[pair] = bytes.Equal(first.Append(nil), trusted.Append(nil))
	}
	return q.alike[pair]
}

func (q *Queue) eventAt(at event.Position) (event.Event, error) {
	read, _ := q.history.Ledger.Reader(at.Span())
	entries, err := read()
	if err != nil {
		return event.Event{}, err
	}
	return entries[0].Event, nil
}

// eventInHistory is for an id whose body is held.
func (q *Queue) eventInHistory(id event.ID) (event.Event, error) {
	stamps := q.history.Ledger.Stamps(id)
	return q.eventAt(stamps[slices.IndexFunc(stamps, q.history.Ledger.Holds)])
}

// Exceptions is what a standing must say of the writing of revoked phones and servers.
func (q *Queue) Exceptions() (except []string) {
	count := func(n int, what string) {
		if n > 0 {
			except = append(except, fmt.Sprintf("%d %s", n, what))
		}
	}
	intruded := q.Intruded()
	byPhones := slices.DeleteFunc(slices.Clone(intruded), func(id event.ID) bool { return id.Phone == 0 })
	count(len(byPhones), "events in the history that a phone handed in after it was revoked; see `lifeboat review`")
	count(len(intruded)-len(byPhones), "events in the history that a token wrote after it was revoked; see `lifeboat review`")
	const mostNamed = 32
	disowned := q.history.Roster.AllDisowned()
	for _, m := range disowned[:min(len(disowned), mostNamed)] {
		except = append(except, fmt.Sprintf("phone %.*s, enrolled by a revoked server", admission.MaxNameBytes, m.Label))
	}
	count(len(disowned)-mostNamed, "more phones that a revoked server enrolled")
	fromRetired, others := q.countWaiting()
	count(fromRetired, "events from a copy of a retired phone; see `lifeboat review`")
	count(others, "events that are held for review; see `lifeboat review`")
	count(len(q.turnedAway), "events that must wait where they are, until accepting or rejecting others makes room; see `lifeboat review`")
	counted := func(id event.ID) bool { return q.turnedAway[id] || q.history.Roster.Rejected(id) }
	count(len(slices.DeleteFunc(q.lackedIDs(), counted)), "events that an earlier server held for review, until a phone that has them connects")
	return except
}

// countWaiting leaves out the held events of revoked phones, which are exceptions themselves. A retired phone is none, unless a
// backup or a copy of it has turned up with writes.
func (q *Queue) countWaiting() (fromRetired, others int) {
	for _, id := range q.Waiting() {
		if m, _ := q.history.Roster.Member(id.Phone); m.Retired {
			fromRetired++
		} else if !m.Revoked {
			others++
		}
	}
	return fromRetired, others
}

// listedAndLacked counts the events that the roster names for review, and whose bodies this server lacks.
func (q *Queue) listedAndLacked() int { return len(q.lackedIDs()) }

// lackedIDs is those events, in no order.
func (q *Queue) lackedIDs() (ids []event.ID) {
	for id := range q.history.Roster.Reviewed() {
		if _, has := q.sizes[held.Key(id)]; !has && !q.history.HasEvent(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
