package e2e

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	engine "lifeboat/internal/core/phone"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/diskstore"
)

var release = flag.String("release", "", "keep a kit, a server and a phone in testdata, as this `version`'s")

// Each folder of testdata has what one release left on its disks, and what it read from them. None may ever be changed.
func TestEveryReleasesFoldersOpenWhole(t *testing.T) {
	t.Parallel()
	kept, _ := filepath.Glob("testdata/*/kit")
	if len(kept) == 0 {
		t.Fatal("no release is kept in testdata")
	}
	for _, kit := range kept {
		old := &site{t: t, root: t.TempDir()}
		check(t, os.CopyFS(old.root, os.DirFS(filepath.Dir(kit))))
		run(t, "kit", "check", "--kit", old.path("kit"), "--data", old.path("server"))
		run(t, "verify", "--data", old.path("server"))
		run(t, "verify", "--data", old.path("phone"))
		old.readsAs("server.jsonl", "export", "--partial", "--data", old.path("server"), "--kit", old.path("kit"))
		check(t, os.RemoveAll(old.path("server/shelf")))
		old.readsAs("server.jsonl", "export", "--partial", "--data", old.path("server"), "--kit", old.path("kit"))
		old.readsAs("phone.jsonl", "phone", "export", old.path("phone"))
		if st := boot(t, old.path("phone")); !st.Enrolled || st.Self.Name != "amal" || st.Local != 1 {
			t.Errorf("%s: the phone should be amal, with one write to send; it is %+v", kit, st)
		}
	}
}

// readsAs checks that a command prints the lines of a file. A later version may add fields at their ends.
func (s *site) readsAs(file string, args ...string) {
	s.t.Helper()
	text, err := os.ReadFile(s.path(file))
	check(s.t, err)
	got, want := strings.Split(run(s.t, args...), "\n"), strings.Split(string(text), "\n")
	if len(got) != len(want) {
		s.t.Fatalf("%q printed %d lines, want %d", args, len(got), len(want))
	}
	for i := range want {
		if !strings.HasPrefix(got[i], strings.TrimSuffix(want[i], "}")) {
			s.t.Fatalf("%q printed\n%s\nwant\n%s", args, got[i], want[i])
		}
	}
}

// boot opens a phone with no host, which would dial the addresses of the day that the folder was made.
func boot(t *testing.T, dir string) engine.Status {
	st, err := folder.OpenPhone(dir, diskstore.Options{})
	check(t, err)
	defer st.Close()
	p, err := engine.Open(st, engine.Config{})
	check(t, err)
	return p.Status()
}

// TestKeepThisRelease makes two terms, with whole pages and part of one, a saved picture, and one that no server has seen.
func TestKeepThisRelease(t *testing.T) {
	if *release == "" {
		t.Skip("it runs once for each release, with -release VERSION")
	}
	s := &site{t: t, root: filepath.Join("testdata", *release)}
	check(t, os.MkdirAll(s.root, 0o755))
	live, first := newSite(t)
	phones := live.enrol(first, "amal", "bea", "chen")
	live.enrol(first, "dara", "eli") // with five, pages are coded, so the kept phone has shares too
	write("safe", 5, phones...)
	first.stop()
	again := start(t, "serve", "--data", first.dir, "--listen", first.address(), "--rig", `{"PageSize":64}`)
	for i := range 150 {
		phones[i%3].input(fmt.Sprintf(`{"type":"patient","key":"P-%d","kind":%q,"also":[{"type":"bed","key":"B-%d"}],`+
			`"body":{"text":"أمينة slept %d hours","temp":%.1f,"trace":"%x"}}`, i%7, []string{"note", "allergy"}[i%2], i%4, i%9, 36+float64(i%30)/10,
			sha256.Sum256([]byte{byte(i)})))
	}
	const pictureBytes = 9_000 // just enough to travel apart from its record
	phones[0].input(pictureLine("saved", pictureBytes))
	awaitAll("safe", phones...)
	phones[0].stop()
	amal := live.runPhone("amal", "--sync", "1s")
	eventually(t, "amal has copied everything", func() bool {
		history, _, _ := try("phone", "export", live.path("amal"))
		return strings.Count(history, "\n") == 166 && strings.Contains(history, pictureBody("saved", pictureBytes))
	})
	time.Sleep(3 * time.Second) // for further syncs, which bring the shares and the directory
	again.stop()
	amal.input(pictureLine("unsent", pictureBytes))
	awaitAll("local", amal)
	amal.stop()

	check(t, os.Remove(filepath.Join(first.dir, "control")))
	check(t, os.CopyFS(s.path("server"), os.DirFS(first.dir)))
	check(t, os.WriteFile(s.path("server/shelf/.encrypted/keep"), nil, 0o644)) // git keeps no empty folder, and this one is a mark
	check(t, os.CopyFS(s.path("phone"), os.DirFS(live.path("amal"))))
	for name, args := range map[string][]string{
		"kit":          {"kit", "print", "--kit", live.kit},
		"server.jsonl": {"export", "--partial", "--data", first.dir, "--kit", live.kit},
		"phone.jsonl":  {"phone", "export", live.path("amal")},
	} {
		check(t, os.WriteFile(s.path(name), []byte(run(t, args...)), 0o644))
	}
}
