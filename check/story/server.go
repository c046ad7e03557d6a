//go:build unix

package story

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// A server is an address and a folder, and the process that is there now, if any.
type server struct {
	address, dir string
	api          *client.API
	token        atomic.Value
	cmd          *exec.Cmd
}

func (s *site) newServer(name string) *server {
	v := &server{address: freeAddress(), dir: s.path("server-" + name)}
	v.token.Store("")
	v.api = &client.API{URL: "https://" + v.address, Log: s.log, Token: func() string { return v.token.Load().(string) }}
	return v
}

// serve starts a server on whatever is in its folder.
func (s *site) serve(v *server, flags ...string) {
	v.cmd = s.listen(v.dir, v.address, append(flags, "--kit", s.kit())...)
	v.token.Store(s.tokenFor(v))
}

// tokenFor makes a token on a server or, since a spare refuses that, on the one that it follows. A spare whose leader
// is gone refuses until it has taken over. No other refusal is tried again.
func (s *site) tokenFor(v *server) string {
	name := fmt.Sprint("check-", len(s.started))
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		token, refusal := s.lifeboat.Run("token", "--data", v.dir, "--name", name)
		if refusal == nil || !strings.Contains(refusal.Error(), "is a spare") || time.Since(began) > patience {
			return get(token, refusal)
		}
		for _, leader := range s.servers {
			if leader == v || leader.cmd == nil || !strings.Contains(refusal.Error(), leader.address) {
				continue
			}
			token := s.run("token", "--data", leader.dir, "--name", name)
			v.token.Store(token)
			s.expect(7, "a spare learns the leader's tokens", s.await(v, answering))
			return token
		}
	}
}

// listen starts a server of any site, and waits for it to print its address.
func (s *site) listen(dir, address string, flags ...string) *exec.Cmd {
	cmd := s.command(append([]string{"serve", "--data", dir, "--listen", address}, flags...)...)
	output := get(cmd.StdoutPipe())
	must(cmd.Start())
	s.started = append(s.started, cmd)
	if !bufio.NewScanner(output).Scan() {
		must(fmt.Errorf("the server in %s did not start: %w", dir, cmd.Wait()))
	}
	return cmd
}

func (v *server) kill() {
	if v.cmd != nil {
		kill(v.cmd)
		v.cmd = nil
	}
}

func kill(cmd *exec.Cmd) {
	_ = cmd.Process.Kill() // it may have gone already
	_ = cmd.Wait()
}

// crash kills a server, and records what that left on its disk.
func (s *site) crash(v *server) {
	s.fault(record.Fault{What: "server killed"})
	v.kill()
	s.lifeboat.Verify(s.log, v.dir, s.kit())
	must(s.lifeboat.ReadServerDisk(s.log, v.dir, s.kit(), v.api.URL))
}

// destroy kills a server, and deletes its folder.
func (s *site) destroy(v *server) {
	s.fault(record.Fault{What: "server destroyed"})
	v.kill()
	s.log.Add(record.Record{Term: &record.Term{Server: v.api.URL}}) // the next disk at this address owes nothing of the last one's term
	must(os.RemoveAll(v.dir))
}
