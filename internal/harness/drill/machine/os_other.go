//go:build !linux

package machine

import "os/exec"

// startPinned cannot pin a process here; GOMAXPROCS alone bounds its cores.
func startPinned(cmd *exec.Cmd, _ int) error { return cmd.Start() }

// Usage is measured only on Linux.
func (*Machine) Usage() Usage { return Usage{} }
