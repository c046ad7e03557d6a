package rollcall

import (
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/model/clock"
)

func TestMostPhonesEndTheWaitAndOnlyAllMakeTheSiteWhole(t *testing.T) {
	h := historytest.New(t, "ann", "bo", "cy")
	now := sitetime.NewClock(clock.Now{Wall: 1.8e12, Mono: time.Hour}, 0)
	table := clients.NewTable(h.Roster, false)
	term := terms.New(terms.Config{Identity: h.Site.Identity.Server, PageSize: 256, Random: rand.NewChaCha8([32]byte{})}, now, h.Roster, table)
	term.Begin(nil, nil)
	r := New(now, h.History, table, term, time.Minute)
	for i, m := range h.Roster.Members() {
		phone := table.Phone(m)
		phone.Heard = true
		session := &clients.Session{Client: phone}
		r.Reset(session)
		r.NoteCurrent(session, time.Duration(i)*time.Second)
		result := r.Call(true, nil)
		if r.Review() != (i >= 1) || result.Whole() != (i == 2) || result.AsOf != now.Present()-int64(i)*1000 {
			t.Errorf("with %d heard, the wait is over: %v; and the result is %+v", i+1, r.Over(), result)
		}
	}
}

func TestOneMomentIsAlwaysStatedAlikeUnlessTheClockIsSetBack(t *testing.T) {
	h := historytest.New(t, "ann")
	now := sitetime.NewClock(clock.Now{Wall: 1.8e12, Mono: time.Hour}, 0)
	table := clients.NewTable(h.Roster, false)
	term := terms.New(terms.Config{Identity: h.Site.Identity.Server, PageSize: 256, Random: rand.NewChaCha8([32]byte{})}, now, h.Roster, table)
	term.Begin(nil, nil)
	r := New(now, h.History, table, term, time.Minute)
	phone := table.Phone(h.Roster.Members()[0])
	phone.Heard = true
	session := &clients.Session{Client: phone}
	r.Reset(session)
	r.NoteCurrent(session, 1500*time.Microsecond)
	stated := r.Call(true, nil).AsOf
	for since := time.Duration(0); since < 3*time.Millisecond; since += 300 * time.Microsecond {
		now.Advance(clock.Now{Wall: 1.8e12 + since.Milliseconds(), Mono: time.Hour + since})
		if again := r.Call(true, nil).AsOf; again != stated {
			t.Errorf("after %v it is %d ms later", since, again-stated)
		}
	}
	now.Advance(clock.Now{Wall: 1.8e12, Mono: time.Hour + time.Second})
	if again := r.Call(true, nil).AsOf; again != stated-1000 {
		t.Errorf("with the clock set back by a second, it is %d ms later", again-stated)
	}
}
