package server_test

import (
	"strings"
	"testing"
	"time"
)

func TestAWrittenOffPhoneThatIsConnectedIsPointedOut(t *testing.T) {
	s, _ := working(t, "a", "b", "c", "d")
	for _, off := range []bool{true, false} {
		check(t, s.server.WriteOffPhone("d", off))
		s.run(time.Second)
		if warnings := strings.Join(s.server.Exposure().Warnings, " "); strings.Contains(warnings, "do not count: 1. Undo") != off {
			t.Errorf("with d written off: %v, it warns %q", off, warnings)
		}
	}
}

func TestThePromiseSaysHowOldItsSyncsAre(t *testing.T) {
	s, _ := working(t, "a", "b", "c")
	before := time.UnixMilli(s.now.Wall).Truncate(time.Second)
	s.syncAll()
	if x := s.server.Exposure(); x.PhonesNeeded == 0 || x.SyncedBy.Before(before) || x.SyncedBy.After(time.UnixMilli(s.now.Wall)) {
		t.Errorf("after syncs at about %s it promises %+v", before, x.Promise)
	}
}
