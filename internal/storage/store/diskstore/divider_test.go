package diskstore

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// A later put may speak of an earlier one: a server's next commit shows that the positions before it exist.
func TestAPutNeverOutlivesAnEarlierOneOfItsWrite(t *testing.T) {
	for name, c := range map[string]struct {
		writtenAgain  bool
		kept, reports int
	}{
		"the write was the last, and is unfinished": {false, 4, 0},
		"another followed, so the flaw is damage":   {true, 6, 1},
	} {
		t.Run(name, func(t *testing.T) {
			dir, paths := filled(t, 3, Options{})
			manifest := filepath.Join(dir, manifestName)
			stale, err := os.ReadFile(manifest)
			must(t, err)
			s := open(t, dir, Options{})
			for i := 3; i < 6; i++ {
				s.Put(fmt.Sprintf("key %04d", i), value(i))
			}
			must(t, s.Sync())
			flaw := int(s.index.places["key 0004"].off) + 99
			if c.writtenAgain {
				s.Put("key 0006", value(6))
			}
			must(t, s.Close())
			must(t, os.WriteFile(manifest, stale, 0o600))
			spoil(t, paths[0], flip(flaw))
			if s = open(t, dir, Options{}); survivors(t, s) != c.kept || len(s.Damage()) != c.reports {
				t.Fatalf("kept %v, and reported %q", s.List(), s.Damage())
			}
		})
	}
}
