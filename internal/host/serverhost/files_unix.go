//go:build !windows

package serverhost

import (
	"math"
	"syscall"
)

// openFileLimit is how many files and sockets the process may have open.
func openFileLimit() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it fails only for a wrong argument
	return int(min(files.Cur, math.MaxInt32))
}
