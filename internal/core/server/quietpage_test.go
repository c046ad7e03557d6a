package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
)

func TestAQuietSitesPhoneForgetsLastWeeksRecords(t *testing.T) {
	s := newSite(t, server.Config{})
	s.enrolOnDisks(8, phone.Config{})
	for range 300 {
		must(s.phones[0].Write(s.now, noteBy(fmt.Sprintf(`{"text":"%x %x"}`, s.random.Uint64(), s.random.Uint64()))))
	}
	s.syncAll()
	for range 7 {
		s.pass(24 * time.Hour)
	}
	knownbug.Expect(t, "R31", len(s.phones[7].RunStore().Items()) == 0, "it still has them, readable")
}
