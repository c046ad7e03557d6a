//go:build !windows

package serverhost

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/net/netutil"
)

// diskFiles is how many of the process's open files are kept from connections, or half if it has few.
const diskFiles = 256

// sparingFiles leaves connections waiting before they take the open files that the disk needs.
func sparingFiles(listener net.Listener) net.Listener {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it fails only for a wrong argument
	return netutil.LimitListener(listener, int(min(files.Cur-min(files.Cur/2, diskFiles), math.MaxInt32)))
}
