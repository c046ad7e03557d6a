package diskstore

import (
	"os"

	"golang.org/x/sys/unix"
)

// uncache has the next read of a file come from its disk, and not from the system's memory.
func uncache(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
