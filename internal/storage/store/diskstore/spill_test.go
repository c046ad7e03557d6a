package diskstore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
)

const spilledKeys = 300

func spilledKey(i int) string { return fmt.Sprintf("many %04d", i) }

// withSpilled is a folder with many vital keys, each of which has had an older value.
func withSpilled(t *testing.T) (dir string, options Options) {
	options.Budget = 256 << 10
	options.Vital = func(key string) bool { return strings.HasPrefix(key, "many") }
	options.Spillable = options.Vital
	options.NoSync = true
	dir = t.TempDir()
	for version := range 2 {
		s := open(t, dir, options)
		for i := range spilledKeys {
			s.Put(spilledKey(i), value(i+version))
		}
		must(t, s.Close())
	}
	return dir, options
}

func TestSpilledValuesOutliveAnyOneFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound, options := withSpilled(t)
		files, err := os.ReadDir(sound)
		must(t, err)
		for _, file := range files {
			if file.Name() == "lock" {
				continue
			}
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(sound)))
			unreadable(t, filepath.Join(dir, file.Name()))
			s := open(t, dir, options)
			for i := range spilledKeys {
				if got, err := s.Get(spilledKey(i)); !bytes.Equal(got, value(i+1)) {
					t.Fatalf("without %s, key %d gives %q, %v", file.Name(), i, got, err)
				}
			}
			must(t, s.Close())
		}
	})
}

func TestSpilledValuesStayOutOfTheManifestAndAreNotSpilledAgain(t *testing.T) {
	dir, options := withSpilled(t)
	s := open(t, dir, options)
	before := s.index.spilled
	for i := range spilledKeys {
		s.Put(spilledKey(i), value(i+1)) // as compaction does
	}
	must(t, s.Close())
	if manifest := len(encodeManifest(&s.index)); s.index.spilled != before || manifest > 2*spillAfter {
		t.Errorf("the file went from %d bytes to %d, and the manifest has %d", before, s.index.spilled, manifest)
	}
}
