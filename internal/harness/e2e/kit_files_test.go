package e2e

import (
	"os"
	"os/exec"
	"testing"
)

func TestTheFileOfAPhoneThatMissedASecondChangeOpensWithTheKitOfItsTime(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "ambulance")
	write("safe", 1, phones...)
	site.changeKit(first, phones...)
	first.awaitLagging()
	phones, away := phones[:3], phones[3]
	stopAll(phones)
	first.stop()
	away.writeSecret()
	awaitAll("local", away)
	away.stop()
	first = site.serve("first", first.address())
	for i, p := range phones {
		phones[i] = site.runPhone(p.name)
	}
	write("safe", 1, phones...)
	ofItsTime := site.changeKit(first, phones...)

	file := site.handOver("ambulance")
	run(t, "receive", "--data", first.dir, "--kit", ofItsTime, file)
	if !readsNote("export", "--partial", "--data", first.dir) {
		t.Error("the file gave nothing")
	}
	refused(t, "an older one", "receive", "--data", first.dir, "--kit", site.kit, file)
}

func TestAKitFailsItsCheckAgainstAStickThatItCannotOpen(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	first.stop()
	check(t, os.Mkdir(site.path("stick"), 0o700))
	first = site.serve("first", first.address(), "--copy", site.path("stick"))
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	first.awaitStick("current", 3)
	oldKit := site.changeKit(first, phones...)
	write("safe", 1, phones...)
	first.awaitStick("current", 6)
	first.stop()
	refused(t, "needs kit number 2", "kit", "check", "--kit", oldKit, "--copy", site.path("stick"))
	run(t, "kit", "check", "--kit", site.kit, "--copy", site.path("stick"))
}

func TestTheOutsidersScriptPassesAnArchiveAfterAChangeOfKit(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("there is no python3")
	}
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	site.changeKit(first, phones...)
	write("safe", 1, phones...)
	first.await("whole", 6)
	signed := site.save("checkpoint", run(t, "checkpoint", "--data", first.dir))
	archive := site.save("archive", run(t, "export", "--data", first.dir, "--format", "archive"))
	if out, err := exec.CommandContext(t.Context(), "python3", "../../../scripts/check-archive.py", archive, signed).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAPhonesFileFromBetweenTwoChangesOfKitOpensAfterTheSecond(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	site.changeKit(first, phones...)
	first.awaitLagging()
	run(t, "phone", "handover", "--data", site.path("amal"), "--out", site.path("file"))
	site.changeKit(first, phones...)
	first.awaitLagging()
	run(t, "receive", "--data", first.dir, site.path("file"))

	// The revocation of one of this kit's own servers still keeps later files from it.
	stolen := site.blank("stolen", anyPort, "--peer", first.url, "--mirror")
	stolen.awaitCopy(3)
	stolen.kill()
	site.revokeServer(first, "stolen")
	first.awaitNothingPending()
	run(t, "phone", "handover", "--data", site.path("amal"), "--out", site.path("later"))
	stopAll(phones)
	first.kill()
	refused(t, "opens only with the kit", "receive", "--data", site.blank("other", anyPort).dir, site.path("later"))
}
