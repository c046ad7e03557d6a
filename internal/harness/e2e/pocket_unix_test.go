//go:build unix

package e2e

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var pocketPeriod = flag.Duration("pocket-period", 3*time.Second, "how often pocketed phones wake; 5m gives the figures of journal/quiet-mode.md")

// A pocket runs `phone app` as a platform's shell does. While the engine asks to sleep, its process is stopped outright,
// so nothing but the alarm that it asked for can wake it.
type pocket struct {
	t     *testing.T
	name  string
	cmd   *exec.Cmd
	stdin io.WriteCloser
	log   transcript

	mu             sync.Mutex // guards all below
	origin, secret string
	screenOn       bool
	asleep         bool
	alarm          *time.Timer
	alarms         int // how many have rung
}

const shellKey = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"

func (s *site) startPocket(name, key string) *pocket {
	t := s.t
	p := &pocket{t: t, name: name, alarm: time.NewTimer(0), screenOn: true}
	p.cmd = exec.Command(binary, "phone", "app", "--data", s.path(name), "--shell", "--sync", pocketPeriod.String())
	p.cmd.Stderr = &p.log
	stdout, err := p.cmd.StdoutPipe()
	check(t, err)
	p.stdin, err = p.cmd.StdinPipe()
	check(t, err)
	check(t, p.cmd.Start())
	t.Cleanup(func() {
		p.kill()
		if t.Failed() {
			t.Logf("%s logged:\n%s", name, &p.log)
		}
	})
	fmt.Fprintf(p.stdin, "key %s\nscreen on\ncharging no\nnetwork 1 127.0.0.1/8\n", key)
	go func() {
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			p.obey(lines.Text())
		}
	}()
	eventually(t, name+" says where its screens are", func() bool { return read(p, &p.secret) != "" })
	return p
}

// enrolPockets joins a phone for each name, by the call that the Join screen makes. Their screens are left on.
func (s *site) enrolPockets(at *server, names ...string) (phones []*pocket) {
	for _, name := range names {
		p := s.startPocket(name, shellKey)
		p.call("join", fmt.Sprintf("%q", at.invite(name)))
		phones = append(phones, p)
	}
	return phones
}

// read gives one of a pocket's guarded fields.
func read[T any](p *pocket, field *T) T {
	p.mu.Lock()
	defer p.mu.Unlock()
	return *field
}

func (p *pocket) obey(line string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	word, rest, _ := strings.Cut(line, " ")
	if word == "open" {
		p.origin, p.secret, _ = strings.Cut(rest, "/?secret=")
		return
	}
	fmt.Fprintln(&p.log, time.Now().Format(time.TimeOnly), "told its shell:", line)
	p.alarm.Stop()
	if p.asleep = word == "sleep"; !p.asleep {
		p.resume("")
		return
	}
	length, _ := time.ParseDuration(rest + "ms")
	p.alarm = time.AfterFunc(length, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.alarms++
		p.resume("alarm\n")
	})
	if !p.screenOn {
		_ = p.cmd.Process.Signal(syscall.SIGSTOP) // it may have been killed
	}
}

func (p *pocket) resume(lines string) {
	_ = p.cmd.Process.Signal(syscall.SIGCONT) // it may have been killed
	fmt.Fprint(p.stdin, lines)
}

// tell passes on a line of the platform's news, which also wakes the device.
func (p *pocket) tell(line string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if state, isScreen := strings.CutPrefix(line, "screen "); isScreen {
		p.screenOn = state == "on"
	}
	p.resume(line + "\n")
}

func (p *pocket) kill() {
	_ = p.cmd.Process.Kill() // it may have ended already
	_ = p.cmd.Wait()
}

func (p *pocket) request(method, path, body string, header http.Header) (code int, answer string, cookies []*http.Cookie) {
	p.t.Helper()
	request, err := http.NewRequestWithContext(p.t.Context(), method, read(p, &p.origin)+path, strings.NewReader(body))
	check(p.t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	check(p.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(p.t, err)
	return response.StatusCode, string(text), response.Cookies()
}

func (p *pocket) withSecret() http.Header {
	return http.Header{"Authorization": {"Bearer " + read(p, &p.secret)}}
}

// call makes one of the screens' calls, which must succeed.
func (p *pocket) call(method, argument string) string {
	p.t.Helper()
	code, answer, _ := p.request("POST", "/engine/lifeboat/"+method, argument, p.withSecret())
	if code != http.StatusOK {
		p.t.Fatalf("%s on %s: %d %s", method, p.name, code, answer)
	}
	return answer
}

func (p *pocket) register(wristband string) {
	p.t.Helper()
	p.call("write", fmt.Sprintf(`{"type":"patient","key":%q,"kind":"register","body":{"name":"Zxqvwy"},"form":%[1]q}`, wristband))
}

func (p *pocket) carried() int {
	var status struct{ Copies struct{ Carried int } }
	check(p.t, json.Unmarshal([]byte(p.call("status", "null")), &status))
	return status.Copies.Carried
}

// putAway turns screens off, and waits until each phone sleeps.
func putAway(phones ...*pocket) {
	for _, p := range phones {
		p.tell("screen off")
	}
	for _, p := range phones {
		eventually(p.t, p.name+" sleeps", func() bool { return read(p, &p.asleep) })
	}
}

// onTimers is eventually for something that waits for pocketed phones to wake.
func onTimers(t *testing.T, what string, holds func() bool) {
	t.Helper()
	began := time.Now()
	for time.Since(began) < 2**pocketPeriod && !holds() {
		time.Sleep(200 * time.Millisecond)
	}
	eventually(t, what, holds)
	t.Logf("%s after %.1f s", what, time.Since(began).Seconds())
}
