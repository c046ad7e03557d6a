package e2e

import "testing"

func TestAnotherSitesServerAndPhonesExchangeNothing(t *testing.T) {
	t.Parallel()
	ours, first := newSite(t)
	theirs, _ := newSite(t)
	phones := ours.enrol(first, "amal", "bea", "chen")
	write("safe", 5, phones...)
	first.destroy()

	stranger := theirs.blank("stranger", first.address())
	write("local", 1, phones...)
	for _, p := range phones {
		p.awaitLog("kit")
	}
	if got := run(t, "export", "--data", stranger.dir, "--partial"); got != "" || len(phones[0].told("stamped")) != 5 {
		t.Errorf("a server without the kit stamped a write, or got\n%s", got)
	}
	stranger.kill()

	replacement := ours.blank("replacement", first.address())
	replacement.await("whole", 18)
	hasEachOnce(t, replacement.export(), phones...)
}

func TestRevokedPhoneIsRefusedByAReplacementToo(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "stolen")
	write("safe", 2, phones...)
	stolen := phones[3]
	run(t, "revoke", "phone", "--data", first.dir, "stolen")
	stolen.awaitLog("revoked")
	stolen.stop()
	write("safe", 1, phones[:3]...)
	first.destroy()

	replacement := site.blank("replacement", first.address())
	replacement.await("whole", 11)
	again := site.runPhone("stolen")
	write("local", 1, again)
	again.awaitLog("revoked")
	hasEachOnce(t, replacement.export(), phones...)
}
