package e2e

import (
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
)

func TestARevokedPhoneThatStaysOfflineUnlocksNoServer(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "stolen")
	write("safe", 1, phones...)
	first.awaitKeyOnDisk(false)
	phones[3].stop()
	run(t, "revoke", "phone", "--data", first.dir, "stolen")
	write("safe", 1, phones[:3]...)
	stopAll(phones[:3])
	first.stop()
	first = site.serve("first", first.address())
	site.runPhone("stolen")
	logs := func(text string) bool { return strings.Contains(first.stderr.String(), text) }
	eventually(t, "the phone has offered its key", func() bool { return logs("the disk is unlocked") || logs("given a wrong key") })
	knownbug.Expect(t, "R16", !logs("the disk is unlocked"), "the revoked phone unlocked the server")
}
