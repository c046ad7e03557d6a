package sharebook

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/safety/compaction"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

type listenedFor time.Duration

func (l listenedFor) Listened() time.Duration { return time.Duration(l) }

// newAccounts has one phone for each silence, which it last broke so long ago.
func newAccounts(t *testing.T, silences ...time.Duration) *Accounts {
	h := historytest.New(t, "ann", "bob", "cai", "dee")
	now := sitetime.NewClock(clock.Now{Wall: 1.8e12}, 0)
	table := clients.NewTable(h.Roster, false)
	for i, silence := range silences {
		phone := table.Phone(h.Roster.Members()[i])
		phone.Counted = true
		phone.NoteContact(now.Present()-silence.Milliseconds(), clock.Now{Mono: -silence})
	}
	return NewAccounts(now, h.History, table, compaction.New(h.History, 1), listenedFor(time.Hour))
}

func TestASilentPhoneStopsCountingLongBeforeItLeavesTheSitesSize(t *testing.T) {
	a := newAccounts(t, time.Hour, 25*time.Hour, 8*24*time.Hour)
	for i, want := range []bool{true, false, false} {
		if a.ReliedOn(a.clients.All[i]) != want {
			t.Errorf("phone %d is relied on: %v", i, !want)
		}
	}
	if site := a.Site(); site != (shareplan.Site{Phones: 3, Unheard: 1}) {
		t.Errorf("the site is %+v", site)
	}
}

func TestAWrongSampleDiscountsAPhonesSharesUntilItHasGotThreeRight(t *testing.T) {
	a := newAccounts(t, time.Hour)
	c := &clients.Session{Client: a.clients.All[0]}
	a.phones.Of(c.Client).shares = share.Holdings{{Count: 1, Spans: event.Spans{{Term: 1, From: 1, To: 256}}}}
	s := NewShares(NewLarge(a, nil, nil, nil), nil)
	for i, right := range []bool{false, true, true, true} {
		s.FinishSample(Sampled{session: c, compared: true, right: right})
		counted := len(a.Keeper(c.Client, shareplan.NewTally(nil)).Shares) > 0
		if counted != (i == 3) {
			t.Errorf("after %d samples its shares count: %v", i+1, counted)
		}
	}
}
