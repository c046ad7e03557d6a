// Package machine runs one `lifeboat serve` process for a drill, and measures it from outside.
package machine

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/service/control"
)

// answerWithin bounds the wait for a line from the server. Opening a very large folder on a busy machine is slow.
const answerWithin = 2 * time.Minute

// longestLine has room for a standing that names every phone of a large site as unheard.
const longestLine = 16 << 20

// ErrCannotSlowDown refuses a Slowdown where CanSlowDown is false.
var ErrCannotSlowDown = errors.New("server.cpu_slowdown can be enforced only on Linux")

// Config says how to run a server.
type Config struct {
	Program  string // the lifeboat binary
	Dir      string
	Kit      string // the kit's file, for a blank folder
	Copy     string // the folder of its USB copy, if it has one
	URL      string
	Listen   string // by default, any port on loopback
	Peers    []string
	Cores    int
	Slowdown float64 // of each core; 1 or less is none
	Log      string  // the file that its standard error is added to
	Rig      rig.Settings
	Claimed  func(rig.Claim) // if set, is told of every change in the server's standing
}

// A Machine is a running server process.
type Machine struct {
	*control.Client
	Dir     string
	Address string // where it really listens

	process *os.Process
	log     string
	orders  io.Writer
	lines   chan string
	exited  chan struct{}
	loop    atomic.Int64 // the CPU time of its loop, as last reported
	disk    atomic.Int64 // the time that its store's syncs have taken, likewise

	cardBehind atomic.Pointer[time.Time] // see CardBehindAt
	skipping   atomic.Bool               // as in its settings

	mu       sync.Mutex // held while settings change
	settings rig.Settings
}

// Start runs a server, and returns once it listens.
func Start(ctx context.Context, cfg Config) (*Machine, error) {
	m := &Machine{
		Client: control.NewClient(cfg.Dir), Dir: cfg.Dir, log: cfg.Log, settings: cfg.Rig,
		lines: make(chan string, 1), exited: make(chan struct{}),
	}
	if err := m.spawn(cfg); err != nil {
		return nil, err
	}
	var err error
	m.Address, err = m.answer(ctx)
	if err != nil {
		m.Kill()
		return nil, err
	}
	return m, nil
}

func (cfg Config) command() (*exec.Cmd, error) {
	settings, err := json.Marshal(cfg.Rig)
	args := []string{"serve", "--data", cfg.Dir, "--listen", cmp.Or(cfg.Listen, "127.0.0.1:0"), "--url", cfg.URL, "--rig", string(settings)}
	if cfg.Kit != "" {
		args = append(args, "--kit", cfg.Kit)
	}
	if cfg.Copy != "" {
		args = append(args, "--copy", cfg.Copy)
	}
	for _, peer := range cfg.Peers {
		args = append(args, "--peer", peer)
	}
	cmd := exec.Command(cfg.Program, args...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(cfg.Cores))
	return cmd, err
}

func (m *Machine) spawn(cfg Config) error {
	if cfg.Slowdown > 1 && !CanSlowDown {
		return ErrCannotSlowDown
	}
	cmd, err := cfg.command()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(cfg.Log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stderr = log
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut); err != nil {
		return err
	}
	if err := startPinned(cmd, cfg.Cores); err != nil {
		return err
	}
	m.process = cmd.Process
	m.orders = in
	go m.watch(cmd, out, cfg.Claimed)
	if cfg.Slowdown > 1 {
		go slowDown(m.process, cfg.Slowdown, m.skipping.Load)
	}
	return nil
}

func (m *Machine) watch(cmd *exec.Cmd, out io.Reader, claimed func(rig.Claim)) {
	defer close(m.exited)
	lines := bufio.NewScanner(out)
	lines.Buffer(nil, longestLine)
	for lines.Scan() {
		if report, ok := strings.CutPrefix(lines.Text(), rig.StandingReport); ok && claimed != nil {
			var claim rig.Claim
			if json.Unmarshal([]byte(report), &claim) == nil { // a kill can cut the last line short
				claimed(claim)
			}
		}
		if report, ok := strings.CutPrefix(lines.Text(), rig.LoopReport); ok {
			loop, disk, _ := strings.Cut(report, " ")
			storeDuration(&m.loop, loop)
			storeDuration(&m.disk, disk)
		}
		if lines.Text() == rig.CardReport {
			m.cardBehind.Store(new(time.Now()))
		}
		if answer, ok := strings.CutPrefix(lines.Text(), rig.Answer); ok {
			select {
			case m.lines <- answer:
			default: // its asker has given up
			}
		}
	}
	_ = cmd.Wait() // a server is only ever killed; Crashed reports any other end
}

func storeDuration(into *atomic.Int64, text string) {
	if d, err := time.ParseDuration(text); err == nil { // a kill can cut the last line short
		into.Store(int64(d))
	}
}

func (m *Machine) answer(ctx context.Context) (string, error) {
	select {
	case line := <-m.lines:
		return line, nil
	case <-m.exited:
		return "", m.Crashed()
	case <-ctx.Done():
		return "", context.Cause(ctx)
	case <-time.After(answerWithin):
		return "", fmt.Errorf("the server has not answered for %s\n%s", answerWithin, m.stacks())
	}
}

// stacks ends a server that is stuck, and returns where its first goroutines were.
func (m *Machine) stacks() string {
	const within, most = 10 * time.Second, 8000
	_ = m.process.Signal(syscall.SIGQUIT) // if that fails, the log has no stacks
	select {
	case <-m.exited:
	case <-time.After(within):
	}
	text, _ := os.ReadFile(m.log) // the error stands without it
	_, stacks, _ := strings.Cut(string(text), "SIGQUIT")
	return stacks[:min(len(stacks), most)]
}

// Adjust changes the rig's settings, and returns once they apply.
func (m *Machine) Adjust(ctx context.Context, change func(*rig.Settings)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.settings)
	m.skipping.Store(m.settings.Skipping)
	sent := json.NewEncoder(m.orders).Encode(m.settings)
	if _, err := m.answer(ctx); err != nil {
		return err
	}
	return sent
}

// Kill ends the process as a power cut would: the store writes nothing before a sync, so all that is unsynced is lost.
func (m *Machine) Kill() {
	_ = m.process.Kill() // fails only if it has ended already
	<-m.exited
}

// Crashed returns the end of the server's log if the process has ended, and otherwise nil.
func (m *Machine) Crashed() error {
	select {
	case <-m.exited:
	default:
		return nil
	}
	text, _ := os.ReadFile(m.log) // the error stands without it
	log := string(text)
	if at := strings.LastIndex(log, "\npanic: "); at >= 0 {
		log = log[at:min(len(log), at+2000)]
	}
	return fmt.Errorf("the server stopped by itself: %s", strings.TrimSpace(log[max(0, len(log)-2000):]))
}

// CardBehindAt is when the server last had to wait for a slow card. It is zero if it never has.
func (m *Machine) CardBehindAt() time.Time { return *cmp.Or(m.cardBehind.Load(), new(time.Time)) }

// Usage is what the operating system has counted for a process. It is zero where that cannot be read.
type Usage struct {
	CPUSeconds  float64
	LoopSeconds float64 // the part of CPUSeconds that the server's one deciding loop took
	DiskSeconds float64 // in syncs of its store, as the rig has timed them
	PeakMiB     float64
}
