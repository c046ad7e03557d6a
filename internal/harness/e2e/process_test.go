package e2e

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// patience bounds every wait. It is no speed target: it only turns a hang into a failure.
const patience = time.Minute

var (
	binary  string
	program = flag.String("program", "", "test this `file`, such as an earlier release, in place of a new build")
)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "lifeboat-e2e")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "lifeboat.exe")
	if flag.Parse(); *program != "" {
		binary = *program
	} else if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "lifeboat/cmd/lifeboat").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	// A server on loopback that is killed leaves its address in a temporary file.
	if err := os.Setenv("TMPDIR", dir); err != nil {
		panic(err)
	}
	m.Run()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// otherPrograms has the tests that are running an earlier release for now, each with its path.
var otherPrograms sync.Map

func programOf(t *testing.T) string {
	other, _ := otherPrograms.Load(t)
	path, _ := other.(string)
	return cmp.Or(path, binary)
}

// try runs a command to its end.
func try(args ...string) (stdout, stderr string, err error) { return tryProgram(binary, args...) }

func tryProgram(path string, args ...string) (stdout, stderr string, err error) {
	var out, log bytes.Buffer
	cmd := exec.Command(path, args...)
	cmd.Stdout, cmd.Stderr = &out, &log
	if err := cmd.Start(); err != nil {
		return "", "", err
	}
	defer time.AfterFunc(patience, func() { _ = cmd.Process.Kill() }).Stop()
	err = cmd.Wait()
	return out.String(), log.String(), err
}

// run runs a command that must succeed, and returns its standard output.
func run(t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, err := tryProgram(programOf(t), args...)
	if err != nil {
		t.Fatalf("%q: %v\n%s", args, err, stderr)
	}
	return stdout
}

// refused runs a command that must fail, print no result, and name the cause.
func refused(t *testing.T, cause string, args ...string) {
	t.Helper()
	stdout, stderr, err := try(args...)
	if err == nil || stdout != "" || !strings.Contains(stderr, cause) {
		t.Errorf("%q should fail and say %q; got %v\n%s%s", args, cause, err, stdout, stderr)
	}
}

// A transcript collects a process's output while the test reads it.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (s *transcript) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.Write(p)
}

// String returns the whole lines so far.
func (s *transcript) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	text := s.text.String()
	return text[:strings.LastIndexByte(text, '\n')+1]
}

// A process is a command that runs until it is signalled.
type process struct {
	t              *testing.T
	cmd            *exec.Cmd
	stdin          io.WriteCloser
	stdout, stderr transcript
}

func start(t *testing.T, args ...string) *process {
	return launch(t, exec.Command(programOf(t), args...))
}

func launch(t *testing.T, cmd *exec.Cmd) *process {
	t.Helper()
	p := &process{t: t, cmd: cmd}
	p.cmd.Stdout, p.cmd.Stderr = &p.stdout, &p.stderr
	var err error
	p.stdin, err = p.cmd.StdinPipe()
	check(t, err)
	check(t, p.cmd.Start())
	t.Cleanup(func() {
		p.kill()
		if t.Failed() {
			t.Logf("%q logged:\n%s", cmd.Args[1:], &p.stderr)
		}
	})
	return p
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // it may have ended already
	_ = p.cmd.Wait()
}

// stop asks the process to end, which it must do cleanly.
func (p *process) stop() {
	p.t.Helper()
	check(p.t, p.cmd.Process.Signal(syscall.SIGTERM))
	check(p.t, p.cmd.Wait())
}

func (p *process) awaitLog(text string) {
	p.t.Helper()
	eventually(p.t, "the log says "+text, func() bool { return strings.Contains(p.stderr.String(), text) })
}
