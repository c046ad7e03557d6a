package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// A site is a kit, and the folders of the servers and phones made with it.
type site struct {
	t         *testing.T
	root, kit string
}

// newSite makes a site, and serves it from the folder "first".
func newSite(t *testing.T) (*site, *server) {
	root := t.TempDir()
	s := &site{t: t, root: root, kit: filepath.Join(root, "kit")}
	run(t, "init", "--data", s.path("first"), "--kit", s.kit, "--name", "Ridgeback")
	return s, s.serve("first", anyPort)
}

func (s *site) path(name string) string { return filepath.Join(s.root, name) }

func (s *site) copyFolder(from, to string) { check(s.t, os.CopyFS(s.path(to), os.DirFS(s.path(from)))) }

// backUp copies the folder of a running server as it was at one moment. The server adds and removes files as it likes,
// so the folder is read until two readings agree.
func (s *site) backUp(from, to string) {
	s.t.Helper()
	var last fstest.MapFS
	eventually(s.t, from+" has been read at one moment", func() bool {
		before := last
		last = readFolder(os.DirFS(s.path(from)))
		return last != nil && reflect.DeepEqual(last, before)
	})
	check(s.t, os.CopyFS(s.path(to), last))
}

// readFolder gives nil if a file goes before it has been read.
func readFolder(dir fs.FS) fstest.MapFS {
	files := fstest.MapFS{}
	err := fs.WalkDir(dir, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		files[name] = &fstest.MapFile{Mode: entry.Type()}
		if !entry.IsDir() {
			files[name].Data, err = fs.ReadFile(dir, name)
		}
		return err
	})
	if err != nil {
		return nil
	}
	return files
}

const anyPort = "127.0.0.1:0"

type server struct {
	*process
	dir, url string
}

func (s *site) serve(name, listen string, args ...string) *server {
	s.t.Helper()
	if listen == anyPort {
		listen = lastingAddress(s.t)
	}
	p := start(s.t, append([]string{"serve", "--data", s.path(name), "--listen", listen}, args...)...)
	eventually(s.t, "the server listens", func() bool { return p.stdout.String() != "" })
	return &server{process: p, dir: s.path(name), url: strings.TrimSpace(p.stdout.String())}
}

// blank starts a replacement or a spare.
func (s *site) blank(name, listen string, args ...string) *server {
	s.t.Helper()
	return s.serve(name, listen, append(args, "--kit", s.kit)...)
}

func (s *server) address() string { return strings.TrimPrefix(s.url, "https://") }

func (s *server) destroy() {
	s.kill()
	check(s.t, os.RemoveAll(s.dir))
}

func (s *server) invite(name string) string {
	s.t.Helper()
	return strings.TrimSpace(run(s.t, "invite", "--data", s.dir, "--name", name))
}

type status struct {
	State       string
	Events      int
	Missing     int
	Unheard     []string
	Fingerprint string
	Stamping    bool
	Servers     []struct{ Key string }
	Role        struct {
		Spare bool
		Copy  struct{ Entries int }
	}
}

func (s *server) status() (st status) {
	s.t.Helper()
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
	return st
}

func (s *server) await(state string, events int) (st status) {
	s.t.Helper()
	defer func() {
		if s.t.Failed() {
			s.t.Logf("the last status was %+v", st)
		}
	}()
	eventually(s.t, fmt.Sprintf("%s is %s with %d events", s.dir, state, events), func() bool {
		st = s.status()
		return st.State == state && st.Events == events
	})
	return st
}

func (s *server) export() string {
	s.t.Helper()
	return run(s.t, "export", "--data", s.dir)
}

type phone struct {
	*process
	name  string
	lines int
}

// enrol joins and runs a phone for each name.
func (s *site) enrol(at *server, names ...string) (phones []*phone) {
	s.t.Helper()
	for _, name := range names {
		run(s.t, "phone", "join", "--data", s.path(name), at.invite(name))
		p := s.runPhone(name)
		p.awaitLog("msg=connected")
		phones = append(phones, p)
	}
	return phones
}

func (s *site) runPhone(name string, args ...string) *phone {
	return &phone{process: start(s.t, append([]string{"phone", "run", "--data", s.path(name)}, args...)...), name: name}
}

func (p *phone) input(line string) {
	_, err := io.WriteString(p.stdin, line+"\n")
	check(p.t, err)
	p.lines++
}

type notice struct {
	Line                        int
	ID, State, Position, Reason string
}

// told returns the first notice of the state for each line that has reached it.
func (p *phone) told(state string) map[int]notice {
	byLine := map[int]notice{}
	for _, n := range slices.Backward(decodeLines[notice](p.t, p.stdout.String())) {
		if n.State == state {
			byLine[n.Line] = n
		}
	}
	return byLine
}

// write has each phone give n doses, all with the same body, and waits until they reach the state.
func write(state string, n int, phones ...*phone) {
	for _, p := range phones {
		for i := range n {
			p.input(fmt.Sprintf(`{"type":"patient","key":"P-%d","kind":"drug_dose","body":{"drug": "ketamine","dose":"20 mg"}}`, i%7))
		}
	}
	awaitAll(state, phones...)
}

func awaitAll(state string, phones ...*phone) {
	for _, p := range phones {
		p.t.Helper()
		eventually(p.t, "every write of "+p.name+" is "+state, func() bool { return len(p.told(state)) == p.lines })
	}
}

type exported struct {
	ID, Author, Position string
	Body                 json.RawMessage
}

// hasEachOnce checks that an export has every write that the phones were told of, once and in order, and no other.
func hasEachOnce(t *testing.T, export string, phones ...*phone) {
	t.Helper()
	got, want := map[string][]string{}, map[string][]string{}
	for _, e := range decodeLines[exported](t, export) {
		got[e.Author] = append(got[e.Author], e.ID)
	}
	for _, p := range phones {
		for _, n := range decodeLines[notice](t, p.stdout.String()) {
			if n.State == "local" {
				want[p.name] = append(want[p.name], n.ID)
			}
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the export has\n%v\nbut the phones wrote\n%v", got, want)
	}
}

func decodeLines[T any](t *testing.T, text string) (values []T) {
	for line := range strings.Lines(text) {
		var value T
		check(t, json.Unmarshal([]byte(line), &value))
		values = append(values, value)
	}
	return values
}
