package server_test

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestMakingAPageDoesNotLookLikeARebuild(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 64}, make([]phone.Config, 4)...)
	jobs := 0
	s.afterJob = func() {
		if jobs++; s.server.Status().State != server.Whole {
			t.Fatalf("after job %d, the site is %s", jobs, s.server.Status().State)
		}
	}
	s.write(200)
	s.syncAll()
	if jobs == 0 {
		t.Fatal("no page was made")
	}
}
