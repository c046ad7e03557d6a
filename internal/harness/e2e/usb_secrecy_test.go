package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARevokedServerCannotReadLaterCopies(t *testing.T) {
	t.Parallel()
	site, stolen, phones := newSiteWithStick(t)
	stolen.stop()
	replacement := site.blank("replacement", stolen.address(), "--copy", site.path("stick"))
	key := replacement.await("whole", 15).Servers[0].Key
	run(t, "revoke", "server", "--data", replacement.dir, "--kit", site.kit, key[:8])
	write("safe", 5, phones...)
	replacement.awaitStick("current", 30)
	replacement.destroy()
	for _, p := range phones {
		p.kill()
	}
	run(t, "kit", "check", "--kit", site.kit, "--copy", site.path("stick"))

	site.copyFolder("stick", "found")
	check(t, os.RemoveAll(filepath.Join(stolen.dir, "shelf")))
	site.breakOpen("first")
	thief := site.serve("first", anyPort, "--copy", site.path("found"))
	thief.awaitStick("current", 15)

	next := site.blank("next", anyPort, "--copy", site.path("stick"))
	eventually(t, "the kit opens the later copy", func() bool { return next.status().Events == 30 })
}

func TestAnotherSitesCopyUnderThisSitesNameIsLeftAlone(t *testing.T) {
	t.Parallel()
	other, theirs, _ := newSiteWithStick(t)
	theirs.stop()
	site, first, _ := newSiteWithStick(t)
	first.stop()
	ours, _ := filepath.Glob(site.path("stick/lifeboat-copy-*"))
	foreign, _ := filepath.Glob(other.path("stick/lifeboat-copy-*"))
	check(t, os.RemoveAll(ours[0]))
	check(t, os.Rename(foreign[0], ours[0]))

	again := site.serve("first", first.address(), "--copy", site.path("stick"))
	again.awaitLog("a copy of another site")
	again.awaitStick("failing", 0)
	again.await("whole", 15)
}
