package diskstore

import (
	"errors"
	"os"
	"syscall"
	"time"
)

const descriptorPause = 10 * time.Millisecond

// openToRead waits while the process or the machine has too many files open. That passes soon,
// and a failed read would put an intact record out of use.
func openToRead(path string) (*os.File, error) {
	for {
		file, err := os.Open(path)
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return file, err
		}
		time.Sleep(descriptorPause)
	}
}
