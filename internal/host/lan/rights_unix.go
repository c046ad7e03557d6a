//go:build unix

package lan

import "syscall"

// attached is the control message that passes a descriptor to another process.
func attached(descriptor uintptr) []byte { return syscall.UnixRights(int(descriptor)) }
