//go:build !windows

package durable

import (
	"os"
	"path/filepath"
	"syscall"
)

// HandOver gives a file that root has made to the owner of its folder. Without that, a command run with sudo would
// leave files that the server's own user cannot read.
func HandOver(path string) error {
	folder, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if owner := folder.Sys().(*syscall.Stat_t).Uid; os.Geteuid() == 0 && owner != 0 {
		return os.Lchown(path, int(owner), -1)
	}
	return nil
}
