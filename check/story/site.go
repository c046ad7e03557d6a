//go:build unix

// Package story runs a site of real processes on one machine, and puts it through one misfortune after another
// while its clients keep a record.
package story

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// patience is how long anything that must happen may take. It is there to end a hang, not to measure speed.
const patience = time.Minute

// A site is its servers' places, the phones, and the clients of both.
type site struct {
	ctx      context.Context
	lifeboat client.Lifeboat
	dir      string
	log      *record.Log
	random   *rand.Rand
	servers  []*server
	phones   []*phone // those in use
	wards    []string // if there are any, a new phone joins the one with the fewest
	started  []*exec.Cmd
	progress io.Writer
	logs     *os.File // every process's standard error
	hush     func()   // ends the outside system's calls
}

// stuck is thrown when the story cannot go on. Play catches it.
type stuck struct{ error }

func must(err error) {
	if err != nil {
		panic(stuck{err})
	}
}

func get[T any](value T, err error) T {
	must(err)
	return value
}

// found makes the site, with places for some servers and the first of them running.
func (s *site) found(servers ...string) {
	s.logs = get(os.Create(s.path("processes.log")))
	for _, name := range servers {
		s.servers = append(s.servers, s.newServer(name))
	}
	first := s.servers[0]
	s.run("init", "--data", first.dir, "--kit", s.kit(), "--name", "Check")
	s.serve(first)
	trusting := get(client.Trusting(authority(first.api.URL)))
	for _, server := range s.servers {
		server.api.HTTP = trusting
	}
}

// staff enrols the site's phones, and sets them and the outside system to work.
func (s *site) staff() {
	for i := range phones {
		s.enrol(s.servers[0], fmt.Sprintf("phone-%c", 'a'+i))
	}
	s.watch()
}

// close kills every process that is left.
func (s *site) close() {
	for _, cmd := range s.started {
		_ = cmd.Process.Kill() // most have gone already
	}
	s.hush()
	for _, server := range s.servers {
		server.kill()
	}
	killPhones(s.phones...)
	s.logs.Close()
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) kit() string { return s.path("site.kit") }

func (s *site) run(args ...string) string { return get(s.lifeboat.Run(args...)) }

// command prepares a process that lasts.
func (s *site) command(args ...string) *exec.Cmd {
	fmt.Fprintln(s.logs, "$ lifeboat", strings.Join(args, " "))
	cmd := s.lifeboat.Command(append(args, "--no-mdns")...)
	cmd.Stderr = s.logs
	return cmd
}

func (s *site) apis() (apis []*client.API) {
	for _, server := range s.servers {
		apis = append(apis, server.api)
	}
	return apis
}

// watch starts the outside system's writes and reads.
func (s *site) watch() {
	apis := s.apis()
	seed := s.random.Uint64()
	s.hush = background(s.ctx, func(ctx context.Context) { client.Watch(ctx, apis, seed) })
}

// quiet ends all load, and leaves every process running.
func (s *site) quiet() {
	s.hush()
	for _, p := range s.phones {
		p.hush()
	}
}

// busy undoes quiet.
func (s *site) busy() {
	s.watch()
	for _, p := range s.phones {
		s.load(p)
	}
}

// background runs do until the function that it gives is called.
func background(ctx context.Context, do func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		do(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}

// pause lets the site work for between half and all of d.
func (s *site) pause(d time.Duration) {
	time.Sleep(d/2 + time.Duration(s.random.Int64N(int64(d/2))))
	must(s.ctx.Err())
}

func (s *site) fault(f record.Fault) {
	fmt.Fprintln(s.logs, "#", f.What, f.Lost)
	s.log.Add(record.Record{Fault: &f})
}

// authority fetches a site's certificate authority, before there is anything to check it against.
func authority(url string) []byte {
	unchecked := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}, Timeout: patience}
	response, err := unchecked.Get(url + "/ca.crt")
	must(err)
	defer response.Body.Close()
	return get(io.ReadAll(response.Body))
}
