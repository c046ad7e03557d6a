package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/service/cases"
)

// laterCare can make no use of the snapshots that the phones have.
type laterCare struct{ clinic.Care }

func (c laterCare) Edition() int { return c.Care.Edition() + 1 }

// A large site's snapshot is megabytes, and comes behind every app's first news.
func TestAListVouchesForANewPatientOnTheVolumesAlone(t *testing.T) {
	l, _ := lendingWard(t)
	l.cfg.Care = laterCare{cases.Care()}
	l.replace()
	var asks []*wire.AskDirectory
	l.passes = func(m wire.Message) bool {
		if ask, ok := m.(*wire.AskDirectory); ok && len(ask.Wanted.Volumes)+len(ask.Wanted.Snapshot) > 0 {
			asks = append(asks, ask)
		}
		return true
	}
	l.jobsInATick = 1 // so that the old pages take a while
	l.connect(l.phones...)
	for end := l.now.Mono + time.Minute; l.lists[1].Header.Edition.Term != l.server.Term() || l.server.Term() == 0; l.followFor(tick) {
		if l.now.Mono > end {
			t.Fatal("no list comes")
		}
	}
	first := l.lists[1]
	if !first.Early() || !first.Ready(patientNamed("new")) || first.Ready(patientNamed("gone-1")) {
		t.Errorf("the first list should vouch for the new patient, and not for the one who is back; it is within %+v", first.Limits)
	}
	if len(asks) == 0 || len(asks[0].Wanted.Volumes) == 0 || len(asks[0].Wanted.Snapshot) > 0 {
		t.Errorf("the volumes should be asked for first, and by themselves: %+v", asks)
	}
}
