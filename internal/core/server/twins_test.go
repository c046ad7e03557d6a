package server_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/service/cases"
)

func TestACopyOfARunningPhoneDoesNotPassForItsRestart(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	original := phones[0]
	copied := original.disk.Clone()
	s.putAway(original)
	s.allergy(original)
	twin := must(phone.Open(copied, phone.Config{Random: s.random, CopiedWhileRunning: true}))
	s.phones = append(s.phones, twin)
	s.connect(twin)
	s.run(5 * time.Second)
	if st := s.server.Status(); st.State == server.Whole && !strings.Contains(strings.Join(st.Except, ";"), "phone a") {
		t.Fatalf("without the original's write it says %+v", st.Standing)
	}
	s.wake(original)
	s.syncAll()
	if st := s.expect(server.Whole, 2); len(st.Except) > 0 {
		t.Errorf("with both heard it excepts %q", st.Except)
	}
}

func TestTwoDevicesWithOnePhonesKeyConflict(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	original := phones[0]
	s.putAway(original)
	twin := s.boot(original.disk.Clone())
	triage := func(h handset, category string) {
		must(h.Write(s.now, clinical("triage", `{"category":"`+category+`"}`, inpatient)))
	}
	shown := func() stays.Triage {
		s.syncAll()
		view := cases.ViewOf(s.server)
		site, _ := view.Site(nil).Within(view.Charts, clinic.Need{Weight: 1 << 20})
		return must(site.Summary(inpatient.Key)).Triage
	}
	triage(twin, "red")
	triage(original, "green")
	s.wake(twin)
	s.wake(original)
	if got := shown(); got.Category != "red" || !got.Disputed {
		t.Fatalf("got %+v", got)
	}

	s.syncAll()
	s.putAway(original)
	triage(original, "yellow")
	s.step()
	original = s.boot(original.disk)
	triage(original, "green")
	s.wake(original)
	if got := shown(); got.Category != "green" || got.Disputed {
		t.Fatalf("after a restart between two of one device's, got %+v", got)
	}
}
