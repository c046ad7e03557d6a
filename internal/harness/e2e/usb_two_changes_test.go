package e2e

import (
	"os"
	"testing"
)

// A key that any server could hand to the next kit would be one that a stolen server has.
func TestAStickFromBetweenTwoChangesOfKitOpensOnlyWithTheKitOfItsTime(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	site.changeKit(first, phones...)
	first.stop()
	check(t, os.Mkdir(site.path("stick"), 0o700))
	first = site.serve("first", first.address(), "--copy", site.path("stick"))
	first.awaitStick("current", 3)
	check(t, os.Rename(site.path("stick"), site.path("shelved")))
	itsKit := site.changeKit(first, phones...)
	refused(t, "this kit does not open", "kit", "check", "--kit", site.kit, "--copy", site.path("shelved"))
	run(t, "kit", "check", "--kit", itsKit, "--copy", site.path("shelved"))
}
