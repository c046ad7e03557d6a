package e2e

import "testing"

func TestAMirrorFollowsAStandbyThatTakesOver(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	mirror := site.serve("mirror", anyPort, "--kit", site.kit, "--peer", first.url, "--mirror")
	// With --peer it does not search this machine, and so never calls the mirror.
	run(t, "standby", "--data", site.path("box"), "--kit", site.kit, "--url", "https://"+lastingAddress(t), "--peer", first.url)
	write("safe", 1, phones...)
	mirror.awaitCopy(3)
	first.destroy()

	site.switchOn("box")
	write("safe", 1, phones...)
	mirror.awaitCopy(6)
}
