package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/storage/store/diskstore"
)

func TestABadBitInTheLastCopyLeavesItsAllergies(t *testing.T) {
	for name, running := range map[string]bool{"found at boot": false, "found when it is asked for": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{PageSize: 256})
			source := s.enrolOnDisks(3, phone.Config{})[0]
			s.write(256) // one in five is an allergy
			s.syncAll()
			dir := t.TempDir()
			disk := must(diskstore.Open(dir, diskstore.Options{}))
			defer func() { _ = disk.Close() }()
			for _, runs := range []bool{false, true} { // so that the page ends the file
				for key := range source.List() {
					if runstore.IsKey(key) == runs {
						disk.Put(key, must(source.Get(key)))
					}
				}
			}
			if err := disk.Sync(); err != nil {
				t.Fatal(err)
			}
			path := must(filepath.Glob(filepath.Join(dir, "*.v1")))[0]
			file := must(os.ReadFile(path))
			file[len(file)-100] ^= 1
			if err := os.WriteFile(path, file, 0o600); err != nil {
				t.Fatal(err)
			}
			if !running {
				_ = disk.Close()
				disk = must(diskstore.Open(dir, diskstore.Options{}))
			}
			s.replace()
			s.connect(must(phone.Open(disk, phone.Config{})))
			s.run(5 * time.Second)
			if st := s.server.Status(); st.Events != 52 || st.Missing != 204 {
				t.Fatalf("%d events are back, and %d missing", st.Events, st.Missing)
			}
		})
	}
}
