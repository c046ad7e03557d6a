//go:build unix

package folder

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// birthOf is when a file's inode last changed, which no program can set.
func birthOf(file *os.File) (string, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return fmt.Sprint(stat.Ctim.Nano()), err
}
