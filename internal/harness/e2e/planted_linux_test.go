package e2e

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/host/wake"
)

// TestNoCommandLeavesASecretInAFile plants secrets, and runs every command on a running server and on a stopped one, whole
// and cut short. All the while it searches the site's folders, the temporary folder, and the files that the processes
// have open, since one that has been removed is still on the disk. It cannot see a secret that is only compressed.
func TestNoCommandLeavesASecretInAFile(t *testing.T) {
	t.Parallel()
	l := newLootedSite(t, newlyFounded)
	l.first.awaitKeyOnDisk(false)
	check(t, os.Mkdir(l.path("tmp"), 0o700))
	search := searchAllTheWhile(t, l.root)
	begin := func(args ...string) *process {
		cmd := exec.Command(binary, args...)
		cmd.Dir, cmd.Env = l.root, append(os.Environ(), "TMPDIR="+l.path("tmp"), "HOME="+l.path("tmp"))
		p := launch(t, cmd)
		search.follow(p)
		return p
	}
	check(t, l.spare.cmd.Process.Signal(syscall.SIGSTOP)) // or it would take over from a slow restart
	l.first.stop()
	l.first.process = begin("serve", "--data", l.first.dir, "--listen", l.first.address(), "--copy", l.path("stick"), "--no-mdns")
	l.first.awaitLog("listening")
	l.first.await("whole", 1)
	check(t, l.spare.cmd.Process.Signal(syscall.SIGCONT))
	words := l.plant()

	var ran []string
	play := func(commands []string) {
		for _, command := range commands {
			args := strings.Fields(words.Replace(strings.Replace(command, "NOW", time.Now().Format(time.RFC3339), 1)))
			began, p := time.Now(), begin(args...)
			if err := p.cmd.Wait(); err != nil {
				t.Errorf("%s: %v", command, err)
			}
			half := time.Since(began) / 2
			p = begin(args...)
			time.Sleep(half) // it is cut wherever it has come to, which no check depends on
			p.kill()
			ran = append(ran, args[0])
		}
	}
	play(onARunningServer)
	check(t, l.phones[2].cmd.Process.Signal(syscall.SIGSTOP)) // so that the rehearsal is still waiting when the power goes
	begin("rehearse", "--data", l.first.dir)
	eventually(t, "the rehearsal has stored something", func() bool {
		files, _ := filepath.Glob(l.path("first/scratch/store/*"))
		return slices.ContainsFunc(files, func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() > 1000
		})
	})
	l.first.kill()
	l.spare.kill()
	for _, p := range l.phones {
		p.kill()
	}
	play(onAStoppedServer)
	search.finish()

	for _, listed := range regexp.MustCompile(`(?m)^  ([a-z][a-z-]+) +[A-Z]`).FindAllStringSubmatch(run(t, "--help"), -1) {
		if !slices.Contains(ran, listed[1]) && !slices.Contains(notPlayed, listed[1]) {
			t.Errorf("this test does not run `lifeboat %s`", listed[1])
		}
	}
}

var onARunningServer = []string{
	"status --data first", "health --data first", "missing --data first", "report --data first", "checkpoint --data first",
	"import --data first LIST", "export --data first", "export --data first --reason audit", "export --data first --format csv",
	"export --data first --format fhir", "export --data first --format patients", "export --data first --format archive",
	"notes open --data first --reason audit NOTE", "access --data first " + secretPatient,
	"refer --data first --out referral --patient " + secretPatient, "admit --data first --code CODE REFERRAL",
	"phone handover --data bea --out handover", "receive --data first handover", "rehearse --data first", "verify --data first --kit KIT",
	"review list --data first", "carers list --data first", "token --data first --name lab", "setting zone --data first UTC",
	"invite --data first --name " + secretCarer + "-2", "ward --data first " + secretCarer + " B", "role --data first eli holder",
	"kit check --kit KIT --data first --copy stick", "unlock --data first --kit KIT", "revoke phone --data first dara",
	"evacuate --data first --out pack.zip", "site-lost --data first --kit KIT --yes --go-on --at NOW --survivors bea,chen,eli," + secretCarer,
}

var onAStoppedServer = []string{
	"export --data first --kit KIT --partial", "export --data first --kit KIT --partial --format fhir", "report --data first --kit KIT --partial",
	"export --data spare --kit KIT --partial --format patients", "access --data first --kit KIT", "verify --data first --kit KIT",
	"verify --data bea", "phone export --partial bea chen " + secretCarer,
}

// notPlayed made the site, or make one of their own, or are given no record and only change the roster.
var notPlayed = []string{"init", "serve", "standby", "demo", "drill", "boot", "help", "completion", "retire", "write-off", "confirm-roster"}

// plant puts the secrets in more kinds of record, and in files to bring in. It gives the words that the commands use for those.
func (l looted) plant() *strings.Replacer {
	t, outside := l.t, l.t.TempDir()
	for range 20_000 { // so that a command lasts long enough to have files of its own
		l.phones[0].input(fmt.Sprintf(`{"type":"patient","key":%q,"kind":"note","body":{"text":"%s %s"}}`, secretPatient+"-C", secretNote, rand.Text()))
	}
	awaitAll("safe", l.phones[0])
	run(t, "carers", "add", "--data", l.first.dir, secretCarer)
	lab := strings.TrimSpace(run(t, "token", "--data", l.first.dir, "--name", "lab"))
	eventually(t, "the restricted note is safe", func() bool {
		status, _ := l.first.ask(lab, "writes", restrictedNote)
		return status == http.StatusCreated
	})
	note := gjson.Get(l.first.export(), `..#(kind=="restricted_note").id`).Str
	list, referral := filepath.Join(outside, "list.csv"), filepath.Join(outside, "referral")
	check(t, os.WriteFile(list, fmt.Appendf(nil, "wristband,name,ward\n%s-B,%s,A\n", secretPatient, secretNote), 0o600))
	other, sender := newSite(t)
	phones := other.enrol(sender, "x", "y", "z")
	run(t, "import", "--data", sender.dir, list)
	said := strings.Fields(run(t, "refer", "--data", sender.dir, "--patient", secretPatient+"-B", "--out", referral))
	stopAll(phones)
	sender.stop()
	return strings.NewReplacer("KIT", l.kit, "LIST", list, "NOTE", note, "CODE", said[len(said)-1], "REFERRAL", referral)
}

// A fileSearch looks for the planted secrets over and over.
type fileSearch struct {
	t         *testing.T
	root      string
	processes sync.Map // each one's folder of open files, which stays its own even if its number is used again
	reported  map[string]bool
	finish    func()
}

func searchAllTheWhile(t *testing.T, root string) *fileSearch {
	s := &fileSearch{t: t, root: root, reported: map[string]bool{}}
	ctx, stop := context.WithCancel(t.Context())
	var searching sync.WaitGroup
	searching.Go(func() {
		for wake.After(ctx, 5*time.Millisecond) {
			s.once()
		}
		s.once()
	})
	s.finish = func() {
		stop()
		searching.Wait()
	}
	t.Cleanup(s.finish)
	return s
}

func (s *fileSearch) follow(p *process) {
	if open, err := os.Open(fmt.Sprintf("/proc/%d/fd", p.cmd.Process.Pid)); err == nil {
		s.processes.Store(fmt.Sprintf("/proc/self/fd/%d/", open.Fd()), open)
	}
}

func (s *fileSearch) once() {
	s.folder(s.root)
	for open := range s.processes.Range {
		s.folder(open.(string))
	}
}

// folder ignores errors, since files come and go under it.
func (s *fileSearch) folder(root string) {
	_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
		if info, _ := os.Stat(path); info == nil || !info.Mode().IsRegular() {
			return nil
		}
		name, _ := os.Readlink(path)
		if name = cmp.Or(name, path); !strings.HasPrefix(name, s.root) {
			return nil
		}
		data := readIfStill(path, name)
		for _, secret := range []string{secretNote, secretPatient, secretCarer} {
			if bytes.Contains(data, []byte(secret)) && !s.reported[name] {
				s.reported[name] = true
				s.t.Errorf("%s shows %q", name, secret)
			}
		}
		return nil
	})
}

// readIfStill reads a file, unless its process has meanwhile given the path to another.
func readIfStill(path, name string) []byte {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	if opened, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd())); !strings.HasPrefix(opened, name) {
		return nil
	}
	data, _ := io.ReadAll(file)
	return data
}
