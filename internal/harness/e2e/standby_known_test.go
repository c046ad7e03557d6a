package e2e

import (
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/storage/folder"
)

func TestAStandbyThatIsPutAwayBeforeItsLeaderIsLockedKeepsNoKey(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	site.enrol(first, "amal", "bea")
	site.prepareStandby("standby")
	site.enrol(first, "chen")
	first.awaitKeyOnDisk(false)
	_, err := folder.UnlockIdentity(site.path("standby"), nil)
	knownbug.Expect(t, "V2", err != nil, "the standby has the key to the locked server")
}
