package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

// awaitStick waits until the server's USB copy is in the state, with that many entries.
func (s *server) awaitStick(state string, entries int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprintf("the copy is %s with %d entries", state, entries), func() bool {
		var st struct {
			Role struct {
				USB struct {
					State   string
					Entries int
				}
			}
		}
		check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
		return st.Role.USB.State == state && st.Role.USB.Entries == entries
	})
}

// newSiteWithStick serves a site that copies to the folder "stick", and has three phones with five safe writes each.
func newSiteWithStick(t *testing.T) (*site, *server, []*phone) {
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 5, phones...)
	first.stop()
	first = site.serve("first", first.address(), "--copy", site.path("stick"))
	first.awaitStick("absent", 0)
	check(t, os.Mkdir(site.path("stick"), 0o700))
	first.awaitStick("current", 15)
	return site, first, phones
}

// eachFile visits the files under a folder.
func eachFile(t *testing.T, dir string, visit func(path string, data []byte)) {
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		visit(path, data)
		return err
	}))
}

func TestAPulledStickCatchesUpAndAloneRebuildsAServer(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	check(t, os.Rename(site.path("stick"), site.path("pocket")))
	first.awaitStick("absent", 15)
	write("safe", 5, phones...)
	check(t, os.Rename(site.path("pocket"), site.path("stick")))
	first.awaitStick("current", 30)
	before := first.export()
	first.destroy()
	for _, p := range phones {
		p.kill()
	}

	program, err := os.ReadFile(binary)
	check(t, err)
	eachFile(t, site.path("stick"), func(path string, data []byte) {
		if bytes.HasPrefix(program, data) { // it knows the names of drugs, and the kill may have left part of it in the copy's folder
			return
		}
		if bytes.Contains(data, []byte("ketamine")) || bytes.Contains(data, []byte("amal")) {
			t.Errorf("%s is not encrypted", path)
		}
	})
	if out := run(t, "kit", "check", "--kit", site.kit+".print.txt", "--copy", site.path("stick")); !strings.Contains(out, "30 entries") {
		t.Errorf("kit check said %q", out)
	}
	replacement := site.blank("replacement", first.address(), "--copy", site.path("stick"))
	eventually(t, "the replacement has every event", func() bool { return replacement.status().Events == 30 })
	if got := run(t, "export", "--data", replacement.dir, "--partial"); got != before || replacement.status().State == "whole" {
		t.Errorf("with no phone heard it is %s, and exports\n%s", replacement.status().State, got)
	}
}

func TestTwoServersCannotShareAStick(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	site.blank("spare", anyPort, "--peer", first.url, "--copy", site.path("stick")).awaitStick("failing", 0)
	write("safe", 1, phones...)
	first.awaitStick("current", 18)
}

func TestAStickPluggedInLateIsAHolder(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	before := first.export()
	first.destroy()
	for _, p := range phones {
		p.kill()
	}
	replacement := site.blank("replacement", first.address(), "--copy", site.path("port"))
	replacement.awaitStick("absent", 0)
	check(t, os.Rename(site.path("stick"), site.path("port")))
	eventually(t, "the replacement has every event", func() bool { return run(t, "export", "--data", replacement.dir, "--partial") == before })
}

func TestPhonesMakeUpForAStaleAndDamagedStick(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	check(t, os.Rename(site.path("stick"), site.path("pocket")))
	first.awaitStick("absent", 15)
	write("safe", 5, phones...)
	before := first.export()
	first.destroy()
	flipBits(t, site.path("pocket"), ".v1")
	if _, stderr, err := try("kit", "check", "--kit", site.kit, "--copy", site.path("pocket")); err == nil || !strings.Contains(stderr, "damaged") {
		t.Errorf("kit check: %v, %q", err, stderr)
	}

	replacement := site.blank("replacement", first.address(), "--copy", site.path("pocket"))
	replacement.await("whole", 30)
	startsWith(t, replacement.export(), before)
	replacement.awaitStick("current", 30)
	run(t, "kit", "check", "--kit", site.kit, "--copy", site.path("pocket"))
}

func TestAStickWithADamagedRosterIsNeverWhole(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	number, err := strconv.ParseUint(strings.Split(first.statusField("term").Str, ".")[0], 10, 32)
	check(t, err)
	first.stop()
	check(t, os.Mkdir(site.path("stick"), 0o700))
	first = site.serve("first", first.address(), "--copy", site.path("stick"))
	first.awaitStick("current", 0)
	check(t, os.Rename(site.path("stick"), site.path("pocket")))
	first.awaitStick("absent", 0)
	write("safe", 5, phones...)
	first.destroy()
	for _, p := range phones {
		p.kill()
	}
	spoiled := 0
	segments, err := filepath.Glob(site.path("pocket/lifeboat-copy-*/*.v1"))
	check(t, err)
	for _, path := range segments {
		data, err := os.ReadFile(path)
		check(t, err)
		// The key of the first piece of a term is "t", the term, and the two ends of the piece.
		if at := bytes.Index(data, []byte{0x11, 't', byte(number >> 24), byte(number >> 16), byte(number >> 8), byte(number)}); at >= 0 && spoiled == 0 {
			data[at+30] ^= 1
			check(t, os.WriteFile(path, data, 0o600))
			spoiled++
		}
	}
	if spoiled == 0 {
		t.Fatal("the stick has no roster")
	}
	replacement := site.blank("replacement", first.address(), "--copy", site.path("pocket"))
	for range 40 { // twice as long as a server listens before it opens a term
		if st := replacement.status(); st.State == "whole" {
			t.Fatalf("whole, with %d of 15 events", st.Events)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
