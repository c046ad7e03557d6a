//go:build unix

package e2e

import (
	"bytes"
	encoding "encoding/binary"
	"os"
	"strings"
	"syscall"
	"testing"

	"lifeboat/internal/model/event"
)

func TestDamageToTheOpenPageOnAStickIsFoundAndMended(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	write("safe", 1, phones[0])
	var open event.Position
	check(t, open.UnmarshalText([]byte(phones[0].told("safe")[phones[0].lines].Position)))
	first.awaitStickAsOfNow()
	check(t, first.cmd.Process.Signal(syscall.SIGSTOP)) // or it could mend the damage before that has been seen
	eachFile(t, site.path("stick"), func(path string, data []byte) {
		// A run's key begins with "r" and its term.
		if at := bytes.LastIndex(data, encoding.BigEndian.AppendUint64([]byte("r"), uint64(open.Term))); at >= 0 && strings.HasSuffix(path, ".v1") {
			data[at+100] ^= 1
			check(t, os.WriteFile(path, data, 0o600))
		}
	})
	sound := func() bool {
		_, _, err := try("kit", "check", "--kit", site.kit, "--copy", site.path("stick"))
		return err == nil
	}
	if sound() {
		t.Fatal("nothing was damaged")
	}
	check(t, first.cmd.Process.Signal(syscall.SIGCONT))
	eventually(t, "the copy is sound", sound)
	first.awaitStick("current", 16)
}
