package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// A past is what a site goes through after it is set up, and before a test's own story.
type past string

const (
	newlyFounded past = "at a new site"
	upgraded     past = "after an upgrade from 0.7.0"
	kitChanged   past = "after a change of kit"
)

// begin goes before the site is made.
func (p past) begin(t *testing.T) {
	if p == upgraded {
		useRelease(t, "0.7.0")
	}
}

// useRelease has a test start an earlier release's program, until its entry in otherPrograms is deleted.
func useRelease(t *testing.T, version string) {
	old, err := filepath.Abs("../../../bin/lifeboat-" + version)
	check(t, err)
	if _, err := os.Stat(old); err != nil && os.Getenv("CI") == "" {
		t.Skip("it needs the release that scripts/other-releases builds")
	}
	otherPrograms.Store(t, old)
}

// end takes the first server and its running phones through it. The phones are replaced in their slice.
func (p past) end(s *site, first *server, phones []*phone, serveWith ...string) *server {
	first.awaitKeyOnDisk(false)
	switch p {
	case upgraded:
		stopAll(phones)
		first.stop()
		otherPrograms.Delete(s.t)
		first = s.serve("first", first.address(), serveWith...)
		for i := range phones {
			phones[i] = s.runPhone(phones[i].name)
			phones[i].awaitLog("msg=connected")
		}
	case kitChanged:
		s.changeKit(first, phones...)
		first.awaitLagging()
		first.awaitOldKitShutOut()
	case newlyFounded:
	}
	return first
}
