package spread

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A server waits only so long for a ward before it lets authors forget their saved writes. So a hub has two phones of a ward
// that was away fetch what was saved meanwhile. That goes as the server's own runs, through package missed.

// mostSavedSpans bounds the positions that a hub names. It names the newest.
const mostSavedSpans = 64

// fetching is the saved records that a member is getting from its hub.
type fetching struct {
	positions event.Spans
	gainedAt  time.Duration // when it last got any
}

// SyncedTo is how far a phone holds entries as a sync leaves them: from the start of their page. A keeper's scraps do not count.
func SyncedTo(held event.Spans) event.Position {
	for _, span := range slices.Backward(held) {
		if span.From <= span.Last().Page().From {
			return span.Last()
		}
	}
	return event.Position{}
}

// longestSleep is the most time between two syncs of a phone in a pocket, and a little more.
func (s *Spreader) longestSleep() time.Duration { return s.cfg.Period * 6 / 5 }

func (s *Spreader) wasAway(st *seat) bool {
	return s.cfg.Phone.SyncedAt()-st.syncedAt > s.longestSleep().Milliseconds()
}

// savedFor gives the positions that a member should fetch for its ward, if any. It does so once for each link.
func (s *Spreader) savedFor(st *seat) event.Spans {
	if st.fetches || !st.reads || st.relays || st.room == wire.RoomNone || !s.wasAway(st) || s.time.Now < s.hub.warmAt {
		return nil
	}
	ward, fetching := s.wardOf(st), 0
	for _, other := range s.hub.seats {
		switch {
		case other.relays || s.wardOf(other) != ward:
		case !s.wasAway(other):
			return nil
		case other.fetches:
			fetching++
		}
	}
	if st.fetches = fetching < leastInWard; !st.fetches {
		return nil
	}
	saved := s.cfg.Phone.SavedLately()
	return saved[max(len(saved)-mostSavedSpans, 0):]
}

func (s *Spreader) wardOf(st *seat) string {
	member, _ := s.enrolment(st.Phone)
	return words.WardKey(member.Ward)
}

// fetch takes the positions that a hub has named.
func (s *Spreader) fetch(saved event.Spans) {
	s.fetching = fetching{positions: s.cfg.Phone.Lacks(s.cfg.Phone.Unsynced(saved)), gainedAt: s.time.Now}
}

// stepFetching never wants a position again, since the phone may have pruned it. It gives up on those that nobody gives.
func (s *Spreader) stepFetching() {
	f := &s.fetching
	if len(f.positions) == 0 {
		return
	}
	if lacked := s.cfg.Phone.Lacks(f.positions); !slices.Equal(lacked, f.positions) {
		f.positions, f.gainedAt = lacked, s.time.Now
		if len(lacked) > 0 {
			s.member.busyUntil = max(s.member.busyUntil, s.time.Now+nextAnswerWithin)
		}
	} else if s.time.Now-f.gainedAt > 2*s.longestSleep() {
		f.positions = nil
	}
}

// Fetching is the positions of the saved records that the phone should now ask its hub for.
func (s *Spreader) Fetching() event.Spans { return s.fetching.positions }
