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
	stranger.awaitLog("wrong kit")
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
	var held []exported
	eventually(t, "its write is held", func() bool {
		held = decodeLines[exported](t, run(t, "review", "list", "--data", replacement.dir))
		return len(held) == 1
	})
	hasEachOnce(t, replacement.export(), phones...)

	run(t, "review", "accept", "--data", replacement.dir, held[0].ID)
	hasEachOnce(t, replacement.export(), append(phones, again)...)
}

func TestRevokedServerIsNotFollowed(t *testing.T) {
	t.Parallel()
	site, stolen := newSite(t)
	phones := site.enrol(stolen, "amal", "bea", "chen")
	write("safe", 2, phones...)
	stolen.kill()
	replacement := site.blank("replacement", stolen.address())
	key := replacement.await("whole", 6).Servers[0].Key
	run(t, "revoke", "server", "--data", replacement.dir, "--kit", site.kit, key[:8])
	write("safe", 1, phones...)

	// Started twice out of reach, the stolen server has the highest term.
	replacement.stop()
	for _, p := range phones {
		p.stop()
	}
	for range 2 {
		stolen.kill()
		stolen = site.serve("first", anyPort, "--kit", site.kit)
		eventually(t, "the stolen server stamps", func() bool { return stolen.status().Stamping })
	}
	replacement = site.serve("replacement", replacement.address(), "--peer", stolen.url, "--kit", site.kit)
	replacement.awaitLog("another server answers")

	var again []*phone
	for _, p := range phones {
		again = append(again, site.runPhone(p.name, "--server", stolen.url))
	}
	write("safe", 2, again...)
	replacement.await("whole", 15)
	if got := stolen.status().Events; got != 6 {
		t.Errorf("the stolen server has %d events", got)
	}
}
