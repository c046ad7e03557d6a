package app

import (
	"testing"
	"testing/synctest"

	"lifeboat/internal/clinic/record"
)

func TestASecondBagOfADonationIsInDoubtOnlyIfItsReceiverCouldNotBeAsked(t *testing.T) {
	const receipt = `{"group":"O-","product":"red_cells"}`
	for _, knew := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestSite(t, 64)
			a := s.enrol("nurse", "A")
			if !knew {
				a.Close()
			}
			s.write(unit("G123498654321-E0363V00"), "blood_receive", receipt)
			s.write(patient("P-1"), "note", `{}`)
			if knew {
				a.use(listHolds, onScreen)
				a.Close()
			}
			a = openOffline(t, a.records, a.cache)
			a.use(syncEvery, onScreen)
			a.writeDrawn("G123498654321-E0336V00", "blood_receive", receipt)
			a.Close()
			a = s.open(Config{Store: a.records, Cache: a.cache})
			if a.use(listHolds, onScreen); a.hasAlert(record.AlertLabel) == knew {
				t.Errorf("it had the first: %v; the inbox is %s", knew, asJSON(ask[[]Notice](a, "inbox", "null")))
			}
		})
	}
}
