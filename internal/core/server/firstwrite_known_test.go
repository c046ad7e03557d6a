package server_test

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/harness/knownbug"
)

func TestAProgramsFirstWriteWaitsForNoOldPage(t *testing.T) {
	cfg := phone.Config{Recalls: clinic.RelatedKinds, Ties: clinic.TyingKinds}
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{cfg}, 3)...)
	s.admit(s.phones[0])
	s.restartOften(s.phones...)
	s.syncAll()

	cfg.Random = s.random
	restarted := must(phone.Open(s.stores[1], cfg))
	runsRead := 0
	s.stores[1].FailReads(func(key string) bool {
		if runstore.IsKey(key) {
			runsRead++
		}
		return false
	})
	must(restarted.Write(s.now, clinical("vitals", `{}`, inpatient)))
	knownbug.Expect(t, "R22", runsRead == 0, "the phone decoded %d old runs before it took the write", runsRead)
}
