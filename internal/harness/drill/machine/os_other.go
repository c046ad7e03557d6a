//go:build !linux

package machine

import (
	"os"
	"os/exec"
)

// CanSlowDown says whether Config.Slowdown can be enforced.
const CanSlowDown = false

func slowDown(*os.Process, float64, func() bool) {}

// startPinned cannot pin a process here; GOMAXPROCS alone bounds its cores.
func startPinned(cmd *exec.Cmd, _ int) error { return cmd.Start() }

// Usage is measured only on Linux.
func (*Machine) Usage() Usage { return Usage{} }
