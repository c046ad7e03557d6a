package e2e

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A file size limit of one byte stands for a full disk. Reads still work.
func TestAFullPhoneHandsOverItsOwnWritesAndThoseThatItCarries(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	first.kill()
	writeCopied(20, phones[:2]...)
	phones[1].kill()
	phones[2].kill()
	check(t, unix.Prlimit(phones[0].cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1, Max: unix.RLIM_INFINITY}, nil))
	again := site.serve("first", first.address())
	eventually(t, "the server has every write", func() bool { return again.status().Events == 43 })
	hasEachOnce(t, run(t, "export", "--data", again.dir, "--partial"), phones...)
}
