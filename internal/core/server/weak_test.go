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

// weakSite has lost its server while its first phone took three photos. Their bytes take 64 kbit/s of the clock.
func weakSite(t *testing.T) (s *site, step func()) {
	s = newSite(t, server.Config{}, make([]phone.Config, 6)...)
	s.write(30)
	s.syncAll()
	s.replace()
	for range 3 {
		s.writeLarge(s.phones[0], 300_000)
	}
	s.passes = func(m wire.Message) bool {
		if chunk, ok := m.(*wire.Chunk); ok && len(chunk.Data) > 1000 {
			s.now.Mono += time.Duration(len(chunk.Data)) * 125 * time.Microsecond
		}
		return true
	}
	return s, func() {
		s.step()
		s.now.Mono += 10 * time.Millisecond
	}
}

func chartState(s *site) server.State {
	return must(s.server.Chart(event.Entity{Type: "patient", Key: "P-3"})()).Standing.State
}

func TestOneWeakPhoneHoldsUpNoOtherChart(t *testing.T) {
	s, step := weakSite(t)
	s.connect(s.phones...)
	for end := s.now.Mono + 8*time.Second; s.now.Mono < end; {
		step()
	}
	if st := s.server.Status(); chartState(s) != server.CaughtUp || st.State != server.CaughtUp || len(st.Unheard) != 1 {
		t.Errorf("a chart is %s, and the site %s with %v unheard", chartState(s), st.State, st.Unheard)
	}
}

func TestAPhoneThatLeavesItsDrawerStartsNoRebuild(t *testing.T) {
	s, step := weakSite(t)
	s.connect(s.phones[1:]...)
	s.run(3 * time.Second)
	s.connect(s.phones[0])
	for end := s.now.Mono + 5*time.Second; s.now.Mono < end; step() {
		if state := chartState(s); state != server.CaughtUp {
			t.Fatalf("a chart is %s", state)
		}
	}
}

func TestOthersBacklogIsSafeWhileAWeakPhoneIsStillSending(t *testing.T) {
	s, step := weakSite(t)
	var others []event.ID
	for i := range 700 {
		others = append(others, must(s.phones[1+i%5].Write(s.now, clinical("note", "{}", event.Entity{Type: "patient", Key: "P-3"}))))
	}
	s.now.Wall += time.Minute.Milliseconds()
	s.connect(s.phones...)
	for end := s.now.Mono + 30*time.Second; s.now.Mono < end; {
		step()
	}
	if slices.ContainsFunc(others, func(id event.ID) bool { return s.told[id] != event.Safe }) || s.phones[0].Status().Local == 0 {
		t.Errorf("the others' writes are not all safe, or the weak phone has only %d left", s.phones[0].Status().Local)
	}
}
