package e2e

import (
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
)

// 0.8.0 hashes a picture of this release differently, so a checkpoint that it signs in such a folder never matches again.
func TestTheLastReleaseRefusesAFolderOfThisOne(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	first.stop()
	useRelease(t, "0.8.0")
	old := start(t, "serve", "--data", site.path("first"), "--kit", site.kit, "--listen", lastingAddress(t))
	listens := func() bool { return old.stdout.String() != "" }
	eventually(t, "it listens or refuses", func() bool { return listens() || strings.Contains(old.stderr.String(), "lifeboat: ") })
	knownbug.Expect(t, "N4544", !listens(), "it serves the folder")
}
