package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAPhoneIsStillBoundToKeepWhatASecondRevocationAllows(t *testing.T) {
	s := newSite(t, server.Config{SyncPeriod: 20 * time.Second}, make([]phone.Config, 7)...)
	away, present := s.phones[:3], s.phones[3:]
	keeper := away[0]
	stolen := s.cfg.Identity.Cert.Key
	s.restart()
	s.connect(away...)
	s.run(2 * time.Second)
	s.writeOn(away, 20)
	written := keeper.RunStore().Holdings().Whole

	s.replaceAndRevoke(present)
	s.connect(keeper)
	s.run(3 * time.Second)
	s.expectReview(20)

	s.replaceFor(away[1:]...)
	s.run(25 * time.Second) // so that the roll call ends
	check(t, s.server.RevokeServer(s.root, stolen))
	s.run(time.Second)
	// Its first report shows what it was bound to before this server could ask anything of it.
	var duties []event.Spans
	s.passes = func(m wire.Message) bool {
		if report, ok := m.(*wire.Report); ok && report.Inventory != nil && report.Inventory.Holdings.Whole.Len() > 0 {
			duties = append(duties, report.Inventory.Duty)
		}
		return true
	}
	s.connect(keeper)
	s.run(15 * time.Second)
	if written.Len() != 20 || len(duties) == 0 || len(written.Minus(duties[0])) > 0 {
		t.Errorf("it has %v back, and its duties were %v", written, duties)
	}
}
