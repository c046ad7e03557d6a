package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestNoBacklogIsAskedForWhileTheDiskIsBehind(t *testing.T) {
	behind := false
	s := newSite(t, server.Config{DiskBehind: func() bool { return behind }}, make([]phone.Config, 3)...)
	s.restart()
	s.write(3000)
	behind = true
	s.connect(s.phones...)
	s.run(20 * time.Second)
	if events := s.server.Status().Events; events > 0 {
		t.Errorf("it has taken in %d writes", events)
	}
	behind = false
	s.run(10 * time.Second)
	s.expect(server.Whole, 3000)
	s.expectAllSafe()
}
