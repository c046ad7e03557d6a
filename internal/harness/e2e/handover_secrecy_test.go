package e2e

import (
	"strings"
	"testing"
)

func TestARevokedServerCannotReadALaterHandoverFile(t *testing.T) {
	t.Parallel()
	site, stolen := newSite(t)
	phones := site.enrol(stolen, "amal", "bea", "chen")
	write("safe", 1, phones...)
	stolen.stop()
	second := site.blank("second", stolen.address())
	second.await("whole", 3)
	site.revokeSpare(second)
	write("safe", 1, phones...)
	for _, p := range phones {
		p.stop()
	}
	file := site.handOver("amal")
	second.receive(file)
	second.destroy()

	site.breakOpen("first")
	thief := site.serve("first", anyPort)
	refused(t, "only with the kit", "receive", "--data", thief.dir, file)
	thief.stop()

	third := site.blank("third", anyPort)
	refused(t, "only with the kit", "receive", "--data", third.dir, file)
	if said := run(t, "receive", "--data", third.dir, "--kit", site.kit, file); !strings.Contains(said, "amal") || third.status().Events == 0 {
		t.Errorf("with the kit, it says %q", said)
	}
}
