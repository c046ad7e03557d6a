package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestBlankServerRebuildsHistoryThenTakesBacklog(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, 5)...)
	s.write(3000)
	s.syncAll()
	s.write(7)
	s.run(time.Second)
	s.expectAllSafe()
	before, history := s.expect(server.Whole, 3007), s.history()

	s.replace()
	s.expect(server.Rebuilding, 0)
	s.connect(s.phones...)
	s.run(time.Second)
	if after := s.expect(server.Whole, 3007); after.Fingerprint != before.Fingerprint {
		t.Fatal("the fingerprint changed")
	}

	s.replace()
	s.write(500)
	s.connect(s.phones...)
	s.run(2 * time.Second)
	s.expect(server.Whole, 3507)
	s.expectAllSafe()
	if !slices.Equal(s.history()[:len(history)], history) {
		t.Fatal("the history changed")
	}
}

func TestRestartFetchesNothingAgain(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 256}, make([]phone.Config, 3)...)
	s.write(5000)
	s.syncAll()
	s.restart()
	s.bytes = 0
	s.connect(s.phones...)
	s.run(time.Second)
	if s.expect(server.Whole, 5000); s.bytes > 15_000 {
		t.Fatalf("a restart moved %d bytes", s.bytes)
	}
}

func TestSlicesFillWhatTheyCanAndTheRestIsListed(t *testing.T) {
	keeps := func(keys ...string) phone.Config {
		return phone.Config{Scope: func(e *event.Entry, i int, _, _ roster.Member) bool { return slices.Contains(keys, e.Entities[i].Key) }}
	}
	s := newSite(t, server.Config{PageSize: 64, NoCustody: true}, keeps("P-0", "P-1"), keeps("P-1", "P-2"), phone.Config{})
	s.write(64 * 30)
	s.run(time.Second)
	for _, p := range s.phones {
		p.Sync(s.now)
	}
	s.run(time.Second)
	history := s.history()

	s.replace()
	s.connect(s.phones[:2]...)
	s.run(5 * time.Second)
	missing := must(s.server.Snapshot().Missing())
	if missing.State != server.Gaps || len(missing.Entities) != 7 || missing.Find[0].Name != "phone-2" || missing.Find[0].Completes != 7 {
		t.Fatalf("%s, %d charts, find %+v", missing.State, len(missing.Entities), missing.Find)
	}
	if chart := must(s.server.Chart(event.Entity{Type: "patient", Key: "P-2"})()); chart.Standing.State != server.CaughtUp {
		t.Fatalf("a chart with all its entries is %s", chart.Standing.State)
	}
	s.connect(s.phones[2])
	s.run(5 * time.Second)
	if s.expect(server.Whole, len(history)); !slices.Equal(s.history(), history) {
		t.Fatal("the history changed")
	}
}

func TestAsOfComesBackWhenAFastClockIsPutRight(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.now.Wall += 3 * time.Hour.Milliseconds()
	s.write(3)
	s.run(time.Second)
	s.now.Wall -= 3 * time.Hour.Milliseconds()
	s.replace()
	s.connect(s.phones...)
	s.syncAll()
	if site, own := s.expect(server.Whole, 3).AsOf.UnixMilli(), s.phones[0].Status().AsOf; max(site, own) > s.now.Wall {
		t.Fatalf("the site is %d ms in the future, and a phone %d", site-s.now.Wall, own-s.now.Wall)
	}
}

func TestWritesBecomeSafeWhenEveryOutboxIsOverItsBudget(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 256}, slices.Repeat([]phone.Config{{Budget: 400_000}}, 4)...)
	s.replace()
	s.write(16_000)
	s.connect(s.phones...)
	s.run(2 * time.Minute)
	s.expectAllSafe()
}
