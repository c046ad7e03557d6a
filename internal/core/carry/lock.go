package carry

import (
	"io"
	"time"

	"lifeboat/internal/model/pack"
)

// lockAfter leaves an hour to spare of the day that a lost phone may reveal.
const lockAfter = 23 * time.Hour

// LockOld encrypts, to the site's handover key, the stretches that have been here for nearly a day. A clock that has been
// set back counts as time gone by, since it does no harm to lock a stretch early.
func (s *Store) LockOld(wall int64, handoverKey *[32]byte, random io.Reader) {
	for _, it := range s.Items() {
		if it.Locked || max(wall-it.Taken, it.Taken-wall) < lockAfter.Milliseconds() {
			continue
		}
		st, err := s.Read(it)
		if err != nil {
			continue
		}
		if st, err = st.Lock(handoverKey, random); err == nil {
			locked := it
			locked.Locked = true
			s.replace([]Item{it}, locked, pack.Record(st))
		}
	}
}
