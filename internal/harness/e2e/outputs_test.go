package e2e

import (
	"os"
	"os/exec"
	"testing"
)

func TestACommandFailsIfItsOutputCannotBeWritten(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	check(t, os.WriteFile(site.path("report.txt"), nil, 0o600))
	readOnly, err := os.Open(site.path("report.txt"))
	check(t, err)
	defer readOnly.Close()
	cmd := exec.Command(binary, "verify", "--data", first.dir)
	cmd.Stdout = readOnly
	if cmd.Run() == nil {
		t.Error("verify succeeded, and its report is nowhere")
	}
}

func TestAHandoverFileReplacesOnlyAnother(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	run(t, "phone", "join", "--data", site.path("amal"), first.invite("amal"))
	for range 2 {
		run(t, "phone", "handover", "--data", site.path("amal"), "--out", site.path("amal.handover"))
	}
	check(t, os.WriteFile(site.path("precious.txt"), []byte("a kit"), 0o600))
	refused(t, "nothing was overwritten", "phone", "handover", "--data", site.path("amal"), "--out", site.path("precious.txt"))
	if left, err := os.ReadFile(site.path("precious.txt")); err != nil || string(left) != "a kit" {
		t.Errorf("the file has %q, %v", left, err)
	}
}
