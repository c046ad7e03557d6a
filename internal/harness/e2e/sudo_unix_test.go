//go:build unix

package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestCommandsRunWithSudoLeaveNothingThatTheServerCannotRead(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act on another user's folder")
	}
	t.Parallel()
	const service = 4321
	site, first := newSite(t)
	first.stop()
	eachFile := func(f func(path string, _ fs.DirEntry, _ error) error) { check(t, filepath.WalkDir(first.dir, f)) }
	eachFile(func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, service, service) })

	run(t, "token", "--data", first.dir, "--name", "lab")
	run(t, "kit", "check", "--data", first.dir, "--kit", site.kit)

	eachFile(func(path string, _ fs.DirEntry, _ error) error {
		var file syscall.Stat_t
		if check(t, syscall.Stat(path, &file)); file.Uid != service {
			t.Errorf("%s belongs to user %d", path, file.Uid)
		}
		return nil
	})
}
