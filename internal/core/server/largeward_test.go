package server_test

import (
	"fmt"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestSavedWritesOutliveTheLargestWardOfAFullSite(t *testing.T) {
	const phones, elsewhere = 40, 12
	s := sharingSite(t, phones, 130_000)
	for i := range phones {
		ward := "large"
		if i < elsewhere {
			ward = "small"
		}
		check(t, s.server.ChangeWard(fmt.Sprint("phone-", i), ward))
	}
	s.writePages(40)
	s.settle()
	saved := 0
	for _, state := range s.told {
		if state == event.Safe {
			saved++
		}
	}
	s.rebuildFrom(s.phones[:elsewhere]...)
	back := s.server.Status().Events
	knownbug.Expect(t, "N4502", back >= saved, "of %d saved writes, the small ward returns %d", saved, back)
}
