package e2e

import "testing"

// A standby cannot tell a slow restart from a death.
func TestAStandbyThatTookOverNeedlesslyLosesNothingAndIsListedAsUsed(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	site.prepareStandby("box")
	box := site.switchOn("box")
	box.awaitLog("This standby is ready")
	first.stop()
	write("safe", 1, phones...)
	box.awaitLog("taking over")

	first = site.serve("first", first.address())
	eventually(t, "the old server is the spare", func() bool { return first.status().State == "spare" })
	write("safe", 1, phones...)
	box.await("whole", 9)
	hasEachOnce(t, box.export(), phones...)
	if got := box.standbys(); len(got) != 1 || got[0].State != "used" {
		t.Errorf("the site lists %+v", got)
	}
}
