package review

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/format/held"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/model/trust"
)

// mostCharts bounds the list of charts, which every open app is sent every few seconds.
const mostCharts = 64

// A sighting is what is remembered of held events, so that each is read only once.
type sighting struct {
	_      struct{} `cbor:",toarray"`
	Charts []event.Entity
	First  int64 // the site's time
}

func (q *Queue) sightingOf(id event.ID, now int64) sighting {
	seen, known := q.sightings[id]
	if !known {
		e, err := held.Read(q.store, held.Key(id))
		if seen = (sighting{Charts: e.Entities}); err != nil {
			seen.Charts = []event.Entity{silence.AnyChart}
		}
	}
	seen.First = cmp.Or(seen.First, now)
	q.sightings[id] = seen
	return seen
}

// A KeyRing has the keys of roster.Change.HeldCharts, with that of the kit in force first.
type KeyRing []trust.SharedKey

// SealCharts names the charts of some held events for the roster, since a replacement may never get the events.
func (q *Queue) SealCharts(ids []event.ID, now int64, keys KeyRing) []byte {
	all := sighting{First: now}
	for _, id := range ids {
		for _, chart := range q.sightingOf(id, now).Charts {
			if (len(all.Charts) <= mostCharts || chart == silence.AnyChart) && !slices.Contains(all.Charts, chart) {
				all.Charts = append(all.Charts, chart)
			}
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return keys[0].Encrypt(nil, pack.Encode(all))
}

// lacksCharts reports whether the roster should name the charts of an event that it lists, and does not.
func (q *Queue) lacksCharts(id event.ID) bool {
	r := q.history.Roster
	author, _ := r.Member(id.Phone)
	return r.HeldCharts(id) == nil && !author.WrittenOff && !r.Accepted(id) && !r.Rejected(id) && !r.Closed()
}

// marks is the charts that lack an event because it awaits review, each with when the last of those was first held.
type marks struct {
	latest map[event.Entity]int64
	last   int64 // the latest of all
	added  int   // how many of the tally's outside events they cover
	// lost is the same for the events that the server lacks, and whose phones have been written off since they were listed.
	lost *marks
}

func (m *marks) add(seen sighting) {
	for _, chart := range seen.Charts {
		m.latest[chart] = max(m.latest[chart], seen.First)
		m.last = max(m.last, seen.First)
	}
}

// marks covers the events that are held here, those that had no room, and those that an earlier server held.
func (q *Queue) marks(now int64, keys KeyRing) *marks {
	t := q.tally()
	if t.marks == nil {
		t.marks = &marks{latest: map[event.Entity]int64{}, lost: &marks{latest: map[event.Entity]int64{}}}
		q.mark(t.marks, slices.Collect(maps.Keys(q.turnedAway)), now)
		r := q.history.Roster
		q.markLacked(t.marks, t.lacked, r.HeldCharts, keys)
		givenUp := slices.DeleteFunc(slices.Clone(t.lacked), func(id event.ID) bool { return r.HeldCharts(id) != nil })
		q.markLacked(t.marks.lost, givenUp, r.LostCharts, keys)
	}
	q.mark(t.marks, t.outside[t.marks.added:], now)
	t.marks.added = len(t.outside)
	return t.marks
}

func (q *Queue) mark(m *marks, ids []event.ID, now int64) {
	for _, id := range ids {
		if !q.history.Roster.Rejected(id) {
			m.add(q.sightingOf(id, now))
		}
	}
}

// markLacked goes by the roster. An acceptance can outlive a server whose stamp does not, so an accepted event counts until
// it has a stamp.
func (q *Queue) markLacked(m *marks, ids []event.ID, chartsOf func(event.ID) []byte, keys KeyRing) {
	members := q.history.Roster
	opened := map[string]bool{"": true}
	for _, id := range ids {
		box := chartsOf(id)
		if opened[string(box)] || members.Rejected(id) || members.Accepted(id) && len(q.history.Ledger.Stamps(id)) > 0 {
			continue
		}
		opened[string(box)] = true
		for _, key := range keys {
			var seen sighting
			if plain, ok := key.Decrypt(box); ok && pack.Decode(plain, &seen) == nil {
				if len(seen.Charts) > mostCharts { // SealCharts has cut the list short
					seen.Charts = append(seen.Charts, silence.AnyChart)
				}
				m.add(seen)
			}
		}
	}
}

// Charts gives those that lack an event because it awaits review, each with when the last of those was first held.
// silence.AnyChart is among them if some are not known. It is given the site's time, and the same keys at every call.
// The result is to be read and not kept.
func (q *Queue) Charts(now int64, keys KeyRing) map[event.Entity]int64 {
	return q.marks(now, keys).latest
}

// Silences names the Charts, and then those whose held records are lost.
func (q *Queue) Silences(now int64, keys KeyRing) []silence.Silence {
	marks := q.marks(now, keys)
	waiting := func(chart event.Entity, at int64) silence.Silence {
		return silence.Silence{Held: chart, Knew: at, Until: at}
	}
	return append(marks.silences(waiting), marks.lost.silences(silence.OfLostRecords)...)
}

// silences gives one for each chart in order, unless they are too many.
func (m *marks) silences(of func(chart event.Entity, at int64) silence.Silence) (all []silence.Silence) {
	latest := m.latest
	if len(latest) > mostCharts {
		latest = map[event.Entity]int64{silence.AnyChart: m.last}
	}
	for chart, at := range latest {
		all = append(all, of(chart, at))
	}
	slices.SortFunc(all, func(a, b silence.Silence) int {
		return cmp.Or(cmp.Compare(a.Held.Type, b.Held.Type), cmp.Compare(a.Held.Key, b.Held.Key))
	})
	return all
}
