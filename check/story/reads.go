//go:build unix

package story

import (
	"os"
	"path/filepath"
	"time"

	"lifeboat/check/record"
)

// hide moves a running process's data files out of its sight, as a loose cable would, until the function that it
// gives is called. It leaves the newest, so that writes go on.
func (s *site) hide(dir, store string) (restore func()) {
	files := get(filepath.Glob(filepath.Join(dir, store, "*.v1")))
	away := get(os.MkdirTemp(s.dir, "away"))
	moved := map[string]string{}
	for _, file := range files[:len(files)-1] {
		if to := filepath.Join(away, filepath.Base(file)); os.Rename(file, to) == nil { // it may just have been compacted
			moved[to] = file
		}
	}
	return func() {
		for from, to := range moved {
			must(os.Rename(from, to))
		}
	}
}

func (s *site) serverReadsFail() {
	v := s.servers[0]
	s.recovers(v)
	s.fault(record.Fault{What: "server's reads fail"})
	restore := s.hide(v.dir, "store")
	s.pause(8 * time.Second)
	restore()
	s.recovers(v)
}

// phoneReadsFail leaves the history nowhere but on disks that cannot be read just then.
func (s *site) phoneReadsFail() {
	v := s.servers[0]
	s.destroy(v)
	s.fault(record.Fault{What: "every phone's reads fail"})
	var restores []func()
	for _, p := range s.phones {
		restores = append(restores, s.hide(p.dir, "phone"))
	}
	s.serve(v)
	s.pause(8 * time.Second)
	for _, restore := range restores {
		restore()
	}
	s.recovers(v)
}
