package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"
)

func TestConnectionsLeaveOpenFilesForTheDisk(t *testing.T) {
	t.Parallel()
	const limit = 100
	site, s := newSite(t)
	phones := site.enrol(s, "amal", "bea", "chen")
	s.stop()
	s.process = launch(t, exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@"`, limit), "sh", binary, "serve", "--data", s.dir, "--listen", s.address()))
	write("safe", 1, phones...)

	for range limit {
		conn, err := net.Dial("tcp", s.address())
		check(t, err)
		defer conn.Close()
	}
	time.Sleep(time.Second) // for it to accept all that it will
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", s.cmd.Process.Pid))
	if check(t, err); len(open) >= limit {
		t.Fatalf("the server has used all %d of its open files", len(open))
	}
	write("safe", 1, phones...)
	hasEachOnce(t, s.export(), phones...)
}
