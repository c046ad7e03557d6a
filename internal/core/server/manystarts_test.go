package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

// passesForACopyAfter has a server hear a start that the phone has no room to mark as heard. So many with no server follow.
func passesForACopyAfter(t *testing.T, starts int) bool {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(4, phone.Config{})[0]
	heard := s.startFirstOn(disk)
	full := disk.Clone()
	s.connect(heard)
	s.run(time.Second)
	for range starts {
		s.startFirstOn(full)
	}
	s.connect(s.phones[0])
	s.treat(s.phones[0], "triage", `{"category":"red"}`)
	s.run(3 * time.Second)
	return len(s.server.Status().Phones) > 4
}

func TestAPhoneThatHadAFullDiskIsNoCopyAfterAnyNumberOfStarts(t *testing.T) {
	for _, starts := range []int{40, 60, 500} {
		if passesForACopyAfter(t, starts) {
			t.Errorf("after %d starts, the phone is listed as two", starts)
		}
	}
}
