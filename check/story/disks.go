//go:build unix

package story

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lifeboat/check/record"
)

// copyFolder copies the folder of a stopped process.
func copyFolder(from, to string) {
	must(os.RemoveAll(to))
	must(os.CopyFS(to, os.DirFS(from)))
}

func (s *site) serverIsRestored() {
	v := s.servers[0]
	backup := s.path("backup")
	s.crash(v)
	copyFolder(v.dir, backup)
	s.serve(v)
	s.recovers(v)
	s.pause(2 * time.Second)
	s.fault(record.Fault{What: "server restored from an old backup"})
	v.kill()
	killPhones(s.phones...)
	copyFolder(backup, v.dir)
	s.serve(v)
	s.keepsAll(s.draw(1)[0])
	s.work(s.phones...)
	s.recovers(v)
}

// keepsAll has one phone meet the server alone, so that whatever it deleted could not be given back to it.
func (s *site) keepsAll(p *phone) {
	before := s.held(p)
	s.boot(p)
	must(p.reaches(p.write("P-1", `{}`, ""), record.Stamped, record.Safe))
	killPhones(p)
	strike(before, s.held(p))
	s.expect(1, "a phone deletes nothing to match a restored server", unless(len(before) == 0, "%s has dropped %d events", p.who, len(before)))
}

// held gives the ids of the events on a stopped phone's disk.
func (s *site) held(p *phone) map[string]bool {
	ids := map[string]bool{}
	for _, line := range get(s.lifeboat.Export("phone", "export", "--partial", p.dir)) {
		ids[line.ID] = true
	}
	return ids
}

func (s *site) phoneIsRestored() {
	p := s.draw(1)[0]
	backup := s.path("backup")
	killPhones(p)
	copyFolder(p.dir, backup)
	s.work(p)
	s.pause(3 * time.Second)
	s.lose(p, "phone restored from an old backup")
	s.succeed(p, "+restored", func(dir string) { copyFolder(backup, dir) })
}

// phoneIsCloned runs two devices on one enrolment, through the loss of the server.
func (s *site) phoneIsCloned() {
	v := s.servers[0]
	p := s.draw(1)[0]
	killPhones(p)
	clone := s.succeed(p, "+clone", func(dir string) { copyFolder(p.dir, dir) })
	s.fault(record.Fault{What: "phone cloned, counting both devices", Cloned: p.who})
	s.fault(record.Fault{What: "phone cloned, counting both devices", Cloned: clone.who})
	s.work(p)
	s.pause(4 * time.Second)
	s.destroy(v)
	s.serve(v)
	s.recovers(v)
}

func (s *site) serverIsCorrupted() {
	v := s.servers[0]
	s.crash(v)
	s.fault(record.Fault{What: "server's files corrupted"})
	s.corrupt(v.dir, "store")
	s.fault(record.Fault{What: record.Mending})
	s.serve(v)
	s.recovers(v)
}

// phoneIsCorrupted then destroys the server, so that the rebuild is offered whatever the phone has left.
func (s *site) phoneIsCorrupted() {
	v := s.servers[0]
	p := s.draw(1)[0]
	s.lose(p, "phone's files corrupted")
	s.corrupt(p.dir, "phone")
	s.destroy(v)
	s.succeed(p, "+corrupted", func(dir string) { copyFolder(p.dir, dir) })
	s.fault(record.Fault{What: record.Mending})
	s.serve(v)
	s.excuseGaps(v)
}

// corrupt flips bits all over the data files of a folder's store, which verify must then notice.
func (s *site) corrupt(dir, store string) {
	must(filepath.WalkDir(filepath.Join(dir, store), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".v1") {
			return err
		}
		data, err := os.ReadFile(path)
		for range min(len(data), 1+len(data)/20_000) {
			data[s.random.IntN(len(data))] ^= 1 << s.random.IntN(8)
		}
		return errors.Join(err, os.WriteFile(path, data, 0o600))
	}))
	s.expect(7, "verify fails on a damaged folder", s.refuses("", "verify", "--data", dir))
}

// serverKeepsACopy replaces the server with the help of its encrypted copy.
func (s *site) serverKeepsACopy() {
	v := s.servers[0]
	stick := s.path("stick")
	must(os.MkdirAll(stick, 0o700))
	s.crash(v)
	s.serve(v, "--copy", stick)
	s.recovers(v)
	s.pause(4 * time.Second)
	s.destroy(v)
	s.serve(v, "--copy", stick)
	s.recovers(v)
	s.expect(7, "the encrypted copy has no record in the clear", unless(!s.contains(stick, "ketamine"), "a drug's name is in %s", stick))
}

// contains reports whether any file under dir has the text. A copy of the program, which knows the names of drugs, does not count.
func (s *site) contains(dir, text string) (found bool) {
	program := get(os.ReadFile(string(s.lifeboat)))
	must(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // folders, and files that have just gone, have no text
		found = found || strings.Contains(string(data), text) && !bytes.Equal(data, program)
		return nil
	}))
	return found
}
