package e2e

import (
	"os"
	"testing"

	"lifeboat/internal/harness/knownbug"
)

func TestAStickFromBetweenTwoChangesOfKitOpensAfterTheSecond(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	site.changeKit(first, phones...)
	first.stop()
	check(t, os.Mkdir(site.path("stick"), 0o700))
	first = site.serve("first", first.address(), "--copy", site.path("stick"))
	first.awaitStick("current", 3)
	check(t, os.Rename(site.path("stick"), site.path("shelved")))
	site.changeKit(first, phones...)
	_, said, err := try("kit", "check", "--kit", site.kit, "--copy", site.path("shelved"))
	knownbug.Expect(t, "N1020", err == nil, "%s", said)
}
