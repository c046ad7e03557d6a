package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestImportChecksItsWholeFileFirstAndSucceedsOnlyOnceAllIsSafe(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	site.enrol(server, "amal", "bea")
	const line = `{"type":"patient","key":"Q-1","kind":"note","body":{},"id":"5f0c22d1-9b1e44a07c3d-1","position":"1.c66939bd:1"}` + "\n"
	file := site.path("former.jsonl")
	check(t, os.WriteFile(file, []byte(line+line[:30]), 0o600))
	refused(t, "line 2", "import", "--data", server.dir, file)
	if export := run(t, "export", "--data", server.dir, "--partial"); export != "" {
		t.Fatalf("a file that was cut short left %s", export)
	}

	check(t, os.WriteFile(file, []byte(line), 0o600))
	server.await("whole", 0)
	refused(t, "safe", "import", "--data", server.dir, "--wait", "1s", file)
	site.enrol(server, "chen")
	run(t, "import", "--data", server.dir, file)
	server.await("whole", 1)
}

func TestARescueListsUnsentWritesLast(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen", "dara")
	phones[0].stop()
	server.stop()
	site.writeAlone("amal", triage("green"))
	site.serve("first", server.address())
	write("safe", 2, phones[1])
	phones[1].stop()
	export := run(t, "phone", "export", "--partial", site.path("amal"), site.path("bea"))
	if lines := strings.Split(strings.TrimSpace(export), "\n"); len(lines) != 3 || !strings.Contains(lines[2], "green") {
		t.Errorf("the rescue is %s", export)
	}
}
