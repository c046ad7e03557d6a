package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Cutting a slice takes a phone far longer than sending it, so the channel's window must not limit how many do it.
func TestManyPhonesCutSlicesAtOnce(t *testing.T) {
	const phones = 16
	none := phone.Config{Scope: func(*event.Entry, int, roster.Member, roster.Member) bool { return false }}
	s := newSite(t, server.Config{PageSize: 64, NoCustody: true}, slices.Repeat([]phone.Config{none}, phones)...)
	for range 20 { // so that every phone writes in every page
		s.write(64)
		s.run(100 * time.Millisecond)
	}
	s.syncAll()

	cutting := map[uint32]bool{}
	s.passes = func(m wire.Message) bool {
		if ask, ok := m.(*wire.Ask); ok && ask.Level == run.Sliced {
			cutting[ask.Read.Transfer] = true
			return false
		}
		return true
	}
	s.replace()
	s.connect(s.phones...)
	s.run(time.Second)
	if len(cutting) != 12 { // the first of each page that is worked on
		t.Fatalf("%d slices were asked of %d phones that had answered none", len(cutting), phones)
	}
}

// slicedSite is a site whose phones keep only the charts that they have written to, in twenty pages.
func slicedSite(t *testing.T, phones int) *site {
	s := newSite(t, server.Config{PageSize: 64, NoCustody: true}, slices.Repeat([]phone.Config{{Scope: phone.Touched}}, phones)...)
	for range 20 {
		s.write(64)
		s.run(100 * time.Millisecond)
		s.syncAll()
	}
	return s
}

func TestNoPhoneCutsASliceWhileEveryAuthorIsThere(t *testing.T) {
	for _, absent := range []int{0, 3} {
		s := slicedSite(t, 12)
		want := s.history()
		var portions, cuts int
		s.passes = func(m wire.Message) bool {
			if ask, ok := m.(*wire.Ask); ok && ask.Portion {
				portions++
			} else if ok && ask.Level == run.Sliced {
				cuts++
			}
			return true
		}
		s.replace()
		s.connect(s.phones[absent:]...)
		s.run(5 * time.Second)
		if !slices.Equal(s.history(), want) || portions == 0 || (cuts > 0) != (absent > 0) {
			t.Errorf("with %d absent, %d portions and %d cuts gave %d of %d events", absent, portions, cuts, len(s.history()), len(want))
		}
	}
}

func TestWithCustodyOffTheBacklogIsSafeBeforeRecoveredPagesAreMadeAgain(t *testing.T) {
	s := slicedSite(t, 12)
	s.replace()
	s.write(48)
	for _, p := range s.phones {
		p.Sync(s.now)
	}
	sliced := -1
	s.passes = func(m wire.Message) bool {
		if safe, ok := m.(*wire.Safe); ok && sliced < 0 && safe.Positions.Hull().Term == s.server.Term() {
			sliced = runstore.Open(s.store).Holdings().Sliced.Len()
		}
		return true
	}
	s.connect(s.phones...)
	s.run(5 * time.Second)
	if sliced <= 0 {
		t.Errorf("%d entries were still in slices when the backlog was safe", sliced)
	}
	if left := runstore.Open(s.store).Holdings().Sliced; len(left) > 0 {
		t.Errorf("%v were never made into pages", left)
	}
}
