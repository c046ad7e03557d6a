package machine

import (
	"os/exec"
	"testing"
	"time"
)

func TestASlowedProcessGetsNoMoreThanItsShareOfACore(t *testing.T) {
	const times, enoughS = 4, 0.2
	spinner := exec.Command("sh", "-c", "while :; do :; done")
	if err := spinner.Start(); err != nil {
		t.Fatal(err)
	}
	m, ended := &Machine{process: spinner.Process}, make(chan struct{})
	go func() {
		slowDown(spinner.Process, times, func() bool { return false })
		close(ended)
	}()
	// A busy machine only gives it less. After a late stop it is ahead, until it has stood still for long enough to make up for that.
	began, before := time.Now(), m.Usage().CPUSeconds
	for ; ; time.Sleep(10 * time.Millisecond) {
		used, passed := m.Usage().CPUSeconds-before, time.Since(began)
		share := used / passed.Seconds()
		if used >= enoughS && passed >= 2*time.Second && share <= 1.5/times {
			break
		}
		if passed > time.Minute && share > 1.5/times {
			t.Errorf("it had %.2f of a core", share)
			break
		}
	}
	if err := spinner.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = spinner.Wait() // it was killed
	<-ended
}
