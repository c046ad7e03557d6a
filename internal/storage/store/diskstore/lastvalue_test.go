package diskstore

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
)

func TestALostSectorDoesNotUncoverAnOlderValue(t *testing.T) {
	dir, paths := filled(t, 40, Options{})
	s := open(t, dir, Options{})
	start := s.head.size / sector * sector
	s.Put("key 0000", value(7))
	must(t, s.Close())
	spoil(t, paths[0], func(data []byte) []byte { clear(data[start:]); return data })
	got, _ := open(t, dir, Options{}).Get("key 0000")
	knownbug.Expect(t, "K8", !bytes.Equal(got, value(0)), "the value that had been replaced is back")
}

func TestABadBitInTheLastWriteCostsOneRecordAfterAPowerCut(t *testing.T) {
	const delay = 50 * time.Millisecond
	dir, paths := filled(t, 1, Options{})
	s := open(t, dir, Options{SyncDelay: delay}) // so a step that takes that long is one that syncs
	settle(t, s)
	manifest := filepath.Join(dir, manifestName)
	durable, err := os.ReadFile(manifest)
	must(t, err)
	last := time.Now()
	s.writing.Lock()
	s.folder.intercept = func(step func() error) error {
		err := step()
		if time.Since(last) >= delay {
			durable, _ = os.ReadFile(manifest)
		}
		last = time.Now()
		return err
	}
	s.writing.Unlock()
	s.Put("key 0001", value(1))
	s.Put("key 0002", value(2))
	must(t, s.Sync())
	must(t, s.CutPower())
	must(t, os.WriteFile(manifest, durable, 0o600))
	spoil(t, paths[0], flip(int(s.index.places["key 0001"].off)+50))
	if s = open(t, dir, Options{}); survivors(t, s) != 2 || len(s.Damage()) == 0 {
		t.Errorf("it has %v, and reported %q", s.List(), s.Damage())
	}
}
