//go:build unix

package e2e

import (
	"syscall"
	"testing"
)

func TestServerThatHangsIsReplacedAndLosesNothingWhenItWakes(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	second := site.blank("second", anyPort, "--peer", first.url)
	first.awaitLog("phones are told")
	write("safe", 5, phones...)
	second.awaitCopy(15)

	check(t, first.cmd.Process.Signal(syscall.SIGSTOP))
	write("safe", 5, phones...)
	check(t, first.cmd.Process.Signal(syscall.SIGCONT))
	write("safe", 5, phones...)
	leader, _ := settle(first, second, "whole", 45)
	hasEachOnce(t, leader.export(), phones...)
}
