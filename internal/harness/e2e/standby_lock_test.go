package e2e

import (
	"testing"

	"lifeboat/internal/storage/folder"
)

func TestAStandbyThatIsPutAwayBeforeItsLeaderIsLockedKeepsNoKey(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	site.enrol(first, "amal", "bea")
	site.prepareStandby("standby")
	site.enrol(first, "chen")
	first.awaitKeyOnDisk(false)
	if _, err := folder.UnlockIdentity(site.path("standby"), nil); err == nil {
		t.Error("the standby has the key to the locked server")
	}
}

func TestAStandbyOfASmallSiteTakesOverWithNoKit(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	site.prepareStandby("standby")
	phones := site.enrol(first, "amal")
	write("stamped", 2, phones...)
	first.destroy()
	standby := site.switchOn("standby")
	write("stamped", 1, phones...)
	standby.await("whole", 3)
}
