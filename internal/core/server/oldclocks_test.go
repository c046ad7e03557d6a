package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// These tests are of a clock that was wrong once. Every clock is right by the time that they judge.

func (s *site) expectTimesNow(position int) {
	s.t.Helper()
	var entries []event.Entry
	_ = s.server.Snapshot().History(func(e *event.Entry) error { entries = append(entries, *e); return nil })
	e := entries[position]
	for what, millis := range map[string]int64{"time": e.Time, "stamp": e.Stamped * 1000, "as_of": s.server.Status().AsOf.UnixMilli()} {
		if off := time.Duration(millis-s.now.Wall) * time.Millisecond; off.Abs() > time.Minute {
			s.t.Errorf("the %s is out by %s", what, off)
		}
	}
}

func TestAKitFromAFastClockDoesNotPutTheSitesTimeAhead(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
	s.cfg.Identity.Founded = s.now.Wall/1000 + 8*3600
	s.restart()
	s.connect(s.phones...)
	s.run(3 * time.Second)
	must(s.server.Submit("key", pressure(120)))
	s.run(time.Second)
	s.expectTimesNow(0)
}

func TestAnOutsideWriteIsNotTimedByAnEarlierStartOnAFastClock(t *testing.T) {
	s := datedSite(t)
	s.skew = 24 * time.Hour
	s.restartDated()
	s.run(3 * time.Second) // it opens a term before any phone can outvote it
	s.skew = 0
	s.restartDated()
	s.run(3 * time.Second)
	s.connect(s.phones...)
	s.run(3 * time.Second)
	must(s.server.Submit("key", pressure(120)))
	s.run(time.Second)
	s.expectTimesNow(0)
}

func TestTermsFollowTheClockThoughTheKitHasNoDate(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...) // its kit is of 1970
	day, night := s.phones[:3], s.phones[3:]
	for range 2 {
		s.restart()
		s.connect(day...)
		s.run(3 * time.Second)
	}
	must(day[0].Write(s.now, pressure(125)))
	s.run(time.Second)
	s.expectAllSafe()

	s.replace()
	must(night[0].Write(s.now, pressure(70)))
	s.connect(night...)
	s.run(10 * time.Second)
	s.connect(day...)
	s.run(5 * time.Second)
	s.expectLast(`{"systolic":70}`)
}
