package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

// freeze has the server stand still for three seconds, and then wait for so long before its next term.
func (s *site) freeze(wait time.Duration) {
	s.now.Wall += 3000
	s.now.Mono += 3 * time.Second
	s.server.Interrupted(s.serverNow(), wait)
}

// nightShift is a site of eight phones that has run for ten days, and whose day shift of four has just gone home.
func nightShift(t *testing.T) *site {
	s := sharingSite(t, 8, 0)
	s.writePages(4)
	s.pass(10 * 24 * time.Hour)
	s.expectNothingReadable()
	for _, p := range s.phones[4:] {
		s.unplug(p)
	}
	return s
}

func TestANewTermForgetsNoPhoneThatIsOffShift(t *testing.T) {
	for name, cause := range map[string]func(*site){
		"a freeze":                func(s *site) { s.freeze(0) },
		"a freeze beside a spare": func(s *site) { s.freeze(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := nightShift(t)
			before := s.server.Term()
			cause(s)
			if st := s.server.Status(); st.State != server.Whole {
				t.Errorf("it is %s at once, with %q unheard", st.State, st.Unheard)
			}
			s.run(2 * time.Second)
			s.syncAll()
			s.syncAll()
			st := s.server.Status()
			if s.server.Term() <= before || st.State != server.Whole || st.Thin.Entries > 0 || s.server.Exposure().Phones != 8 {
				t.Errorf("term %s after %s is %s, with %d thin and %d phones", s.server.Term(), before, st.State, st.Thin.Entries, s.server.Exposure().Phones)
			}
			s.expectNothingReadable()
		})
	}
}

func TestAServerThatHasSleptForAWeekDoesNotTakeItsSiteForATinyOne(t *testing.T) {
	s := nightShift(t)
	s.now.Wall += (8 * 24 * time.Hour).Milliseconds()
	s.freeze(0)
	s.run(2 * time.Second)
	s.syncAll()
	s.syncAll()
	s.expectNothingReadable()
}

func TestAClockThatIsSetBackForgetsNoPhone(t *testing.T) {
	s := datedSite(t)
	s.unplug(s.phones[3])
	before := s.server.Term()
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		s.now.Wall += step.Milliseconds()
		s.syncAll()
		must(s.server.Submit(step.String(), pressure(70)))
		s.run(time.Second)
	}
	if st := s.expect(server.Whole, 2); s.server.Term() == before || st.AsOf.After(s.server.Time()) {
		t.Errorf("term %s after %s is whole as of %s", s.server.Term(), before, st.AsOf)
	}
}

func TestALoneServerTakesTheWriteThatMeetsAFreeze(t *testing.T) {
	s := datedSite(t)
	before := s.server.Term()
	s.freeze(0)
	if _, at, _ := s.server.WriteState(must(s.server.Submit("k", pressure(70)))); at.Term <= before {
		t.Fatalf("stamped at %s, after a freeze in term %s", at, before)
	}
}

func TestAServerCallsTheRollAgainIfAnotherLedWhileItWasFrozen(t *testing.T) {
	s := datedSite(t)
	frozen := *s
	s.replace()
	s.restartDated()
	s.connect(s.phones[:3]...)
	s.run(2 * time.Second)
	must(s.phones[0].Write(s.now, pressure(125)))
	s.run(time.Second)
	s.expectAllSafe()

	for _, p := range s.phones[:3] {
		s.unplug(p)
	}
	s.server, s.store, s.fileCache, s.cfg = frozen.server, frozen.store, frozen.fileCache, frozen.cfg
	s.freeze(0)
	must(s.server.Submit("k", pressure(70)))
	s.connect(s.phones[0])
	s.run(20 * time.Second)
	if st := s.server.Status(); st.State == server.Whole || len(st.Unheard) != 3 {
		t.Errorf("it is %s, with %q unheard", st.State, st.Unheard)
	}
	s.expectLast(`{"systolic":70}`)
}

func TestARestartGoesByWhenLeaversWereLastHeard(t *testing.T) {
	s := newSite(t, server.Config{PageSize: sharesPage, SyncPeriod: 2 * time.Second}, slices.Repeat([]phone.Config{{SyncPeriod: 1000 * time.Hour}}, 30)...)
	staff := s.phones[:8]
	s.writePages(1)
	for _, p := range s.phones[8:] {
		s.unplug(p)
	}
	s.pass(14 * 24 * time.Hour)
	s.restart()
	s.connect(staff...)
	s.run(5 * time.Second)
	s.writePages(4)
	if s.server.Exposure().Room.Capacity == 0 {
		t.Error("it gives no figure for the phones' room")
	}
	s.pass(25 * time.Hour)
	s.syncAll()
	s.expectNothingReadable()
}

func TestTheChartsInUseAreStillKnownInANewTerm(t *testing.T) {
	s := newSite(t, server.Config{Care: clinic.Care{}}, make([]phone.Config, 3)...)
	must(s.server.Submit("k", triage("red")))
	s.server.CurrentCharts() // which asks for a list
	s.run(time.Second)
	s.freeze(0)
	if s.server.CurrentCharts() == nil {
		t.Error("the server cannot name the current charts")
	}
}

func TestARestartKeepsTheLastContactOfAPhoneThatLeftInARebuild(t *testing.T) {
	s := datedSite(t)
	must(s.phones[0].Write(s.now, pressure(125)))
	s.syncAll()
	s.run(10 * time.Second)
	s.replace()
	s.restartDated()
	s.connect(s.phones[0])
	s.run(3 * time.Second)
	s.unplug(s.phones[0])
	left := s.server.Status().Phones[0].LastContact
	s.run(time.Second)
	s.restartDated()
	s.run(2 * time.Second)
	unheard := must(s.server.UnheardPhones(0))
	if got := s.server.Status().Phones[0].LastContactBefore; !got.Equal(left) || !unheard[0].SilentSince.Equal(left.Truncate(time.Second)) {
		t.Errorf("it left at %s; the status says %s, and the list of unheard phones %s", left, got, unheard[0].SilentSince)
	}
}

func TestAFreezeDoesNotEndThePromiseOfHowManyPhonesAreEnough(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(2)
	s.write(3)
	s.settle()
	before := s.server.Exposure().Promise
	s.freeze(0)
	for range 2 {
		if after := s.server.Exposure().Promise; before.PhonesNeeded == 0 || after.PhonesNeeded != before.PhonesNeeded || after.PhonesCounted != 6 {
			t.Fatalf("it promised %+v, and now %+v", before, after)
		}
		s.run(time.Second)
	}
}
