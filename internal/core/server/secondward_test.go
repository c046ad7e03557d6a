package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// withAWardAsleep is a site of two wards, of four phones each, where only the first is connected.
func withAWardAsleep(t *testing.T) (s *site, awake, asleep []*phone.Phone) {
	s = newSite(t, server.Config{}, make([]phone.Config, 8)...)
	s.write(8)
	s.syncAll()
	s.run(15 * time.Second)
	for i, p := range s.phones {
		if i%2 == 0 {
			awake = append(awake, p)
		} else {
			asleep = append(asleep, p)
			s.putAway(handset{Phone: p})
		}
	}
	return s, awake, asleep
}

// expectOutlivesAllBut loses the server and every other phone.
func (s *site) expectOutlivesAllBut(survivors []*phone.Phone) {
	s.t.Helper()
	s.expectAllSafe()
	s.replace()
	s.connect(survivors...)
	s.run(30 * time.Second)
	if st := s.server.Status(); st.Events != len(s.told) || st.Missing > 0 {
		s.t.Errorf("of %d saved writes, the other ward returns %d, and %d are listed as missing", len(s.told), st.Events, st.Missing)
	}
}

func TestWhatWasSavedInOneWardReachesAnotherWhenThatAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*site)
		back  int // of the first ward's phones
	}{
		"a restart": {(*site).restart, 4}, "a replacement": {(*site).replace, 4}, "a restart with keepers asleep": {(*site).restart, 2},
		"a restart with the first ward gone": {(*site).restart, 0},
		"the first ward's going": {func(s *site) {
			for i := 0; i < len(s.phones); i += 2 {
				s.putAway(handset{Phone: s.phones[i]})
			}
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, awake, asleep := withAWardAsleep(t)
			for range 10 {
				s.allergy(handset{Phone: awake[0]})
			}
			for range 2 {
				c.fault(s)
				s.connect(awake[:c.back]...)
				s.run(5 * time.Second)
			}
			s.connect(asleep...)
			s.run(3 * time.Second)
			s.expectOutlivesAllBut(asleep)
		})
	}
}

func TestAPictureThatWasSavedInOneWardReachesAnotherAndStays(t *testing.T) {
	for _, syncs := range []bool{false, true} {
		s, awake, asleep := withAWardAsleep(t)
		for range 3 {
			s.takePicture(awake[0], 90_000)
		}
		s.restart()
		s.connect(s.phones...)
		s.run(5 * time.Second)
		if syncs { // with no shares, since the site then has too few phones
			for _, name := range []string{"phone-3", "phone-5", "phone-7", "phone-6"} {
				check(t, s.server.Revoke(name))
			}
			s.syncOften(3)
		}
		var kept event.Spans
		for _, p := range asleep {
			for _, it := range p.RunStore().Large() {
				kept = kept.Union(event.Spans{it.Span})
			}
		}
		if kept.Len() != 3 {
			t.Errorf("syncs is %t, and the other ward has %d of 3 pictures", syncs, kept.Len())
		}
	}
}
