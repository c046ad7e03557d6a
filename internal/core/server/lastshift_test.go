package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// atNight is a site of 40 phones, whose first twelve have been alone for some hours, and have each written lately.
func atNight(t *testing.T) (s *site, night []*phone.Phone) {
	s = sharingSite(t, 40, 0)
	s.write(80)
	s.syncAll()
	for _, p := range s.phones[12:] {
		s.unplug(p)
	}
	s.pass(6 * time.Hour)
	s.write(12)
	s.syncAll()
	s.syncAll()
	return s, s.phones[:12]
}

func TestTheRollCallEndsOnceMostOfTheLastShiftIsHeard(t *testing.T) {
	s, night := atNight(t)
	s.rebuildFrom(night[:5]...)
	s.run(2 * time.Second)
	wait := s.expect(server.Rebuilding, 92).RollCall
	if wait == nil || wait.Phones != 2 || !slices.Equal(wait.Among, []string{"phone-10", "phone-11", "phone-5", "phone-6", "phone-7", "phone-8", "phone-9"}) {
		t.Fatalf("with 5 of a shift of 12, it waits for %+v", wait)
	}
	if left := wait.Until.Sub(s.server.Time()); left < 4*time.Minute || left > 5*time.Minute {
		t.Errorf("it will wait for %s more", left)
	}
	s.connect(night[5], s.phones[30])
	s.run(time.Second)
	if wait := s.expect(server.Rebuilding, 92).RollCall; wait.Phones != 1 {
		t.Fatalf("with a sixth, and one of the day's, it waits for %+v", wait)
	}
	s.connect(night[6])
	s.run(time.Second)
	if st := s.expect(server.CaughtUp, 92); st.RollCall != nil || len(st.Unheard) != 32 {
		t.Fatalf("with seven: %+v", st)
	}
}

func TestAShiftThatEndedLongAgoDoesNotEndTheRollCall(t *testing.T) {
	s, night := atNight(t)
	s.now.Wall += (5 * time.Hour).Milliseconds()
	s.rebuildFrom(night...)
	s.run(2 * time.Second)
	if wait := s.expect(server.Rebuilding, 92).RollCall; wait == nil || wait.Phones != 9 || len(wait.Among) != 0 {
		t.Fatalf("with 12 of 40, it waits for %+v", wait)
	}
}

func TestALatePhonesOutboxTakesNoChartAway(t *testing.T) {
	s := longMission(t)
	s.connect(s.phones[0])
	s.run(10 * time.Second)
	if must(s.server.EarlyChart(longStay, nil)()).Early == nil {
		t.Fatal("the chart was not given")
	}
	late := s.phones[1]
	for range 200 {
		must(late.Write(s.now, event.Write{Entities: []event.Entity{shortStay}, Kind: "note", Body: []byte(`{}`)}))
	}
	s.passes = func(m wire.Message) bool {
		_, asksOutbox := m.(*wire.AskOutbox)
		return !asksOutbox
	}
	s.connect(late)
	s.run(200 * time.Millisecond)
	chart := must(s.server.EarlyChart(longStay, nil)())
	if chart.Early == nil || !slices.Contains(chart.Standing.Unheard, "phone-1") {
		t.Fatalf("while its outbox is coming, the chart has %+v and %+v", chart.Early, chart.Standing)
	}
}
