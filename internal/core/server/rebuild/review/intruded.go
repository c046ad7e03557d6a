package review

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Intruded is the events, in order, that a revoked phone or token got into the history through a server that had not heard of the
// revocation, and that no operator has accepted. One that lacks its body is a gap, and cannot be reviewed yet.
// A phone counts as revoked here for any time in which it was not a carer's.
// The caller must not change the list.
func (q *Queue) Intruded() []event.ID { return slices.Clip(q.intruders().ids) }

// intruders is that list, and all that it rests on beyond a tally.
type intruders struct {
	ids      []event.ID
	byTokens int // how many of them no phone wrote
	basis    intrusionBasis
}

type intrusionBasis struct {
	past   history.Past
	stamps int // the sum of the suspects' revisions
}

func (q *Queue) intruders() *intruders {
	t, h := q.tally(), q.history
	suspects := q.suspects()
	basis := intrusionBasis{past: h.Past()}
	for _, m := range suspects {
		basis.stamps += h.Ledger.RevisionOf(m.Phone)
	}
	if t.intruders != nil && t.intruders.basis == basis {
		return t.intruders
	}
	ids, certain := q.findIntruded(suspects)
	found := &intruders{ids: ids, basis: basis}
	found.byTokens, _ = slices.BinarySearchFunc(ids, event.ID{Phone: 1}, event.ID.Compare)
	if certain {
		t.intruders = found
	}
	return found
}

// suspects is the phones that have lost their right to write at some time, and have a stamp from after that.
func (q *Queue) suspects() (suspects []*roster.Member) {
	r := q.history.Roster
	if q.suspicions == nil || r.Length() != q.suspicionsUnder {
		q.suspicions, q.suspicionsUnder = map[event.PhoneID]suspicion{}, r.Length()
	}
	members := r.Members()
	for i := range members {
		if m := &members[i]; m.LostItsRight() && m.Line == m.Phone && q.isSuspect(m) {
			suspects = append(suspects, m)
		}
	}
	return suspects
}

// findIntruded is not certain if the disk has failed, and an event is listed only because it could not be compared.
func (q *Queue) findIntruded(suspects []*roster.Member) (ids []event.ID, certain bool) {
	h := q.history
	certain = true
	stamped := h.Extent.Union(h.Ledger.Known().OfTerm(h.Term())) // the extent has a stamp only once it is committed
	for _, m := range suspects {
		untrusted := m.AfterItsRight(stamped)
		for _, id := range h.Ledger.FirstStampedIn(m.Phone, untrusted) {
			if h.Roster.Reviewed()[id] || m.Written.Has(id) || m.WrittenAsCarer.Has(id) || !h.HasEvent(id) {
				continue
			}
			known, err := q.knownBefore(id, untrusted)
			if certain = certain && err == nil; !known {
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
	return slices.Compact(ids), certain
}

// A suspicion is whether a phone had an untrusted stamp, at some revision of its stamps.
type suspicion struct {
	revision int
	suspect  bool
}

// isSuspect remembers its answer, since a long mission retires a thousand phones, and every read asks about them all.
func (q *Queue) isSuspect(m *roster.Member) bool {
	l := q.history.Ledger
	known := q.suspicions[m.Phone]
	if revision := l.RevisionOf(m.Phone); known.revision != revision && !known.suspect {
		known = suspicion{revision, len(l.FirstStampedIn(m.Phone, m.AfterItsRight(l.Known()))) > 0}
		q.suspicions[m.Phone] = known
	}
	return known.suspect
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
func (q *Queue) knownBefore(id event.ID, untrusted event.Spans) (bool, error) {
	stamps := slices.DeleteFunc(q.history.Ledger.Stamps(id), func(at event.Position) bool { return !q.history.Ledger.Holds(at) })
	i := slices.IndexFunc(stamps, func(at event.Position) bool { return !untrusted.Has(at) })
	if i <= 0 {
		return i == 0, nil
	}
	pair := [2]event.Position{stamps[0], stamps[i]}
	if _, compared := q.alike[pair]; !compared {
		first, errFirst := q.eventAt(pair[0])
		trusted, errTrusted := q.eventAt(pair[1])
		if err := errors.Join(errFirst, errTrusted); err != nil {
			return false, err
		}
		q.alike[pair] = bytes.Equal(first.Append(nil), trusted.Append(nil))
	}
	return q.alike[pair], nil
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
	intruded := q.intruders()
	count(len(intruded.ids)-intruded.byTokens, "events in the history that a phone handed in after it was revoked; see `lifeboat review`")
	count(intruded.byTokens, "events in the history that a token wrote after it was revoked; see `lifeboat review`")
	const mostNamed = 32
	disowned := q.history.Roster.AllDisowned()
	for _, m := range disowned[:min(len(disowned), mostNamed)] {
		except = append(except, fmt.Sprintf("phone %.*s, enrolled by a revoked server", admission.MaxNameBytes, m.Label))
	}
	count(len(disowned)-mostNamed, "more phones that a revoked server enrolled")
	// A revoked phone is an exception itself. A retired one is none, unless a backup or a copy of it has turned up with writes.
	waiting := q.countWaiting()
	count(waiting.fromRetired, "events from a copy of a retired phone; see `lifeboat review`")
	count(waiting.others, "events that are held for review; see `lifeboat review`")
	count(len(q.turnedAway), "events that must wait where they are, until accepting or rejecting others makes room; see `lifeboat review`")
	count(q.tally().leftBehind, "events that an earlier server held for review, until a phone that has them connects")
	return except
}
