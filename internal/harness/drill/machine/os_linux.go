package machine

import (
	"errors"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// startPinned starts cmd on some neighbouring cores, chosen at random so that drills side by side spread out.
// A child inherits the cores of the thread that starts it.
func startPinned(cmd *exec.Cmd, cores int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	skip := cores * rand.N(max(1, allowed.Count()/cores))
	for cpu := 0; chosen.Count() < min(cores, allowed.Count()); cpu++ {
		if allowed.IsSet(cpu) {
			skip--
			if skip < 0 {
				chosen.Set(cpu)
			}
		}
	}
	if err := unix.SchedSetaffinity(0, &chosen); err != nil {
		return err
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the drill, which then cleans up
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, &allowed))
}

// Usage is what the process has used so far. The peak comes from /proc, since the one that wait reports starts at
// the parent's size.
func (m *Machine) Usage() Usage {
	proc, err := procfs.NewProc(m.process.Pid)
	if err != nil {
		return Usage{}
	}
	stat, _ := proc.Stat() // zero if it has just ended
	status, _ := proc.NewStatus()
	return Usage{
		CPUSeconds: stat.CPUTime(), LoopSeconds: time.Duration(m.loop.Load()).Seconds(), DiskSeconds: time.Duration(m.disk.Load()).Seconds(),
		PeakMiB: float64(status.VmHWM) / (1 << 20),
	}
}
