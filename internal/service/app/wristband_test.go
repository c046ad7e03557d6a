package app

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWristbandThatThePhoneNeverMetIsNotTakenForFree(t *testing.T) {
	for _, online := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestSite(t, 64)
			s.useAUnit()
			late := s.newcomer()
			if !online {
				s.stop()
				late.use(time.Second, onScreen)
			}
			if got := ask[WristbandCheck](late, "checkWristband", `"P-1"`); (got.Wearer == "P-1") != online || (len(got.Doubts) == 0) != online {
				t.Errorf("with a server: %v. The check gives %+v", online, got)
			}
		})
	}
}
