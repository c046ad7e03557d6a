//go:build unix

package e2e

import (
	"os"
	"syscall"
	"testing"
)

// stalled starts a command whose output and log go to a full pipe, which blocks a writer as a paused terminal does.
func stalled(t *testing.T, args ...string) *process {
	t.Helper()
	r, w, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { r.Close() })
	end := int(w.Fd())
	check(t, syscall.SetNonblock(end, true))
	for err == nil {
		_, err = syscall.Write(end, []byte("."))
	}
	check(t, syscall.SetNonblock(end, false))
	return writingTo(t, w, args...)
}

func TestAServerAndAPhoneWorkWhileTheirTerminalsArePaused(t *testing.T) {
	t.Parallel()
	aWriteArrives(t, stalled)
}
