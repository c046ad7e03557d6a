package e2e

import (
	"os"
	"os/exec"
	"testing"
)

// unread starts a command whose output and log go to a pipe that nobody reads any more.
func unread(t *testing.T, args ...string) *process {
	t.Helper()
	r, w, err := os.Pipe()
	check(t, err)
	check(t, r.Close())
	return writingTo(t, w, args...)
}

func writingTo(t *testing.T, w *os.File, args ...string) *process {
	t.Helper()
	defer w.Close()
	var err error
	p := &process{t: t, cmd: exec.Command(binary, args...)}
	p.cmd.Stdout, p.cmd.Stderr = w, w
	p.stdin, err = p.cmd.StdinPipe()
	check(t, err)
	check(t, p.cmd.Start())
	t.Cleanup(p.kill)
	return p
}

func TestAServerAndAPhoneOutliveTheReadersOfTheirOutput(t *testing.T) {
	t.Parallel()
	aWriteArrives(t, unread)
}

func aWriteArrives(t *testing.T, start func(*testing.T, ...string) *process) {
	site, first := newSite(t)
	amal := site.enrol(first, "amal", "bea", "chen")[0]
	amal.stop()
	first.stop()
	first.process = start(t, "serve", "--data", first.dir, "--listen", first.address())
	amal.process = start(t, "phone", "run", "--data", site.path("amal"))
	amal.input(`{"type":"patient","key":"P-1","kind":"note","body":{"text":"Resting"}}`)
	eventually(t, "the write arrives", func() bool {
		export, _, _ := try("export", "--data", first.dir)
		return export != ""
	})
}
