package stretchstore

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// This file reads carried writes for a server. Its functions take the keys that the server has opened, if any.

const (
	// An answer ends once it has this many writes, or bytes of bodies.
	answerWrites = 6144
	answerBytes  = 1 << 20
	// A stretch of this many writes, or of bodies that average this many bytes, would gain too little in a bundle to be
	// worth compressing again.
	longStretch = 1024
	longBody    = 4 << 10
)

// Answer reads the first stretches that have any of some writes, and bundles the short ones.
func (s *Store) Answer(ids stretch.Ranges, keys []stretch.Key) *wire.Carried {
	return s.answer(ids, keys, false)
}

// AnswerAhead is Answer with the pictures bare, so that none holds up its author's later writes.
func (s *Store) AnswerAhead(ids stretch.Ranges, keys []stretch.Key) *wire.Carried {
	return s.answer(ids, keys, true)
}

// bareOf gives a stretch's chain without its blobs, if it has any and can be opened. Its signatures still hold.
func bareOf(st stretch.Stretch, keys []stretch.Key) (chain stretch.Chain, found bool) {
	unlocked, _ := st.UnlockWith(keys) // one that stays locked does not unpack
	chain, _ = unlocked.Unpack()
	for i, e := range chain.Events {
		found = found || e.Detached()
		chain.Events[i] = e.WithoutBlob()
	}
	return chain, found
}

func (s *Store) answer(ids stretch.Ranges, keys []stretch.Key, bare bool) *wire.Carried {
	answer := &wire.Carried{}
	var short []stretch.Chain
	var writes, bytes int // in the bundle
	for _, it := range s.firstOf(ids) {
		st, err := s.Read(it)
		if err != nil {
			continue
		}
		n, size := it.IDs.Len(), int(it.BodyBytes)
		first := ids.Intersect(stretch.Ranges{it.IDs})[0].From
		if bare && size >= event.LeastPicture && !it.Rival && writes+n <= stretch.MaxBundleWrites {
			if chain, found := bareOf(st, keys); found && bytes+chain.BodyBytes() <= stretch.MaxBundleBytes {
				short = append(short, chain.From(first))
				writes, bytes = writes+n, bytes+chain.BodyBytes()
				continue
			}
		}
		partly := int(first-it.IDs.From) > n/8 // the server has its start, from another holder
		if (n < longStretch || partly) && size < n*longBody && writes+n <= stretch.MaxBundleWrites && bytes+size <= stretch.MaxBundleBytes {
			unlocked, _ := st.UnlockWith(keys) // one that stays locked does not unpack, and goes as it is
			if chain, err := unlocked.Unpack(); err == nil {
				chain = chain.From(first)
				if len(short) == 0 || !short[len(short)-1].Join(chain) {
					short = append(short, chain)
				}
				writes, bytes = writes+n, bytes+size
				continue
			}
		}
		answer.Stretches = append(answer.Stretches, st)
	}
	answer.Bundle = stretch.BundleOf(short)
	return answer
}

// firstOf picks the stretches for one answer. It never ends between two that share an id, so rival writes reach a server together.
func (s *Store) firstOf(ids stretch.Ranges) []Item {
	items := s.meeting(ids)
	var last stretch.Range // the one that reaches furthest
	var writes, bytes int
	for i, it := range items {
		full := writes >= answerWrites || bytes >= answerBytes
		if full && !last.Has(it.IDs.At(it.IDs.From)) || bytes >= wire.MaxCarriedBytes {
			return items[:i]
		}
		if !last.Has(it.IDs.At(it.IDs.To)) {
			last = it.IDs
		}
		writes += it.IDs.Len()
		bytes += int(it.BodyBytes)
	}
	return items
}

// Finder returns a function that reads one write. It is quick only for writes that are asked for in order.
func (s *Store) Finder(keys []stretch.Key) func(event.ID) (event.Event, bool) {
	var ids stretch.Range
	var events []event.Event
	return func(id event.ID) (event.Event, bool) {
		if !ids.Has(id) {
			ids, events = s.decodeAround(id, keys)
		}
		if events == nil {
			return event.Event{}, false
		}
		return events[id.Counter-ids.From], true
	}
}

// decodeAround gives the writes of some stretch that has an id, or none.
func (s *Store) decodeAround(id event.ID, keys []stretch.Key) (stretch.Range, []event.Event) {
	after := id
	after.Counter++
	end, _ := slices.BinarySearchFunc(s.items, after, func(it Item, id event.ID) int { return it.IDs.At(it.IDs.From).Compare(id) })
	for i := end - 1; i >= 0 && s.items[i].IDs.Phone == id.Phone; i-- {
		if it := s.items[i]; it.IDs.Has(id) {
			st, _ := s.Read(it) // after any failure the stretch does not decode
			st, _ = st.UnlockWith(keys)
			if events, err := st.Events(); err == nil && st.IDs == it.IDs {
				return st.IDs, events
			}
		}
	}
	return stretch.Range{}, nil
}
