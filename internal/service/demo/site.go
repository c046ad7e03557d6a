// Package demo runs a small site with made-up patients on this machine, to click around in and to kill.
package demo

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/storage/folder"
)

// A Site is a server process, some phones inside this process, and a door for browsers.
type Site struct {
	binary, dir string
	address     *url.URL // the server's, which a replacement takes too
	server      *exec.Cmd
	phones      []*phonehost.Host
	door        *door
}

// Start makes a site in a temporary folder, with the lifeboat binary at that path, and fills its wards.
func Start(ctx context.Context, binary string) (*Site, error) {
	dir, err := os.MkdirTemp("", "lifeboat-demo-")
	if err != nil {
		return nil, err
	}
	s := &Site{binary: binary, dir: dir, address: &url.URL{Host: "127.0.0.1:0"}}
	if err := s.found(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Site) found(ctx context.Context) error {
	if _, err := s.run("init", "--kit", s.kit(), "--name", "Demo clinic", "--practice"); err != nil {
		return err
	}
	if err := s.serve(); err != nil {
		return err
	}
	identity, err := folder.LoadIdentity(s.data())
	if err != nil {
		return err
	}
	s.door, err = openDoor(s.address, identity.AuthorityPEM())
	if err != nil {
		return err
	}
	return s.admit(ctx)
}

func (s *Site) data() string { return filepath.Join(s.dir, "server") }

func (s *Site) kit() string { return filepath.Join(s.dir, "demo.kit") }

// run runs a command on the server's folder, as an operator would.
func (s *Site) run(args ...string) (string, error) {
	var complaint bytes.Buffer
	cmd := exec.Command(s.binary, append(args, "--data", s.data())...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", args[0], err, &complaint)
	}
	return strings.TrimSpace(string(out)), nil
}

// serve returns once the server has printed its address.
func (s *Site) serve(args ...string) error {
	var log bytes.Buffer
	cmd := exec.Command(s.binary, append([]string{"serve", "--data", s.data(), "--listen", s.address.Host}, args...)...)
	cmd.Stderr = &log
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	line, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		return fmt.Errorf("the server did not start: %w: %s", cmd.Wait(), &log)
	}
	s.server = cmd
	s.address, err = url.Parse(strings.TrimSpace(line))
	return err
}

// Destroy kills the server without warning, and deletes its folder.
func (s *Site) Destroy() error {
	if s.server != nil {
		_ = s.server.Process.Kill() // it may have stopped already
		_ = s.server.Wait()
		s.server = nil
	}
	return os.RemoveAll(s.data())
}

// Replace starts a blank server with nothing but the kit.
func (s *Site) Replace() error { return s.serve("--kit", s.kit()) }

// Console gives the console's address, and a token that signs in to the present server.
func (s *Site) Console() (address, token string, err error) {
	token, err = s.run("token", "--name", "demo", "--role", "operator")
	return s.door.origin("localhost") + "/console/", token, err
}

// Invite gives a link that enrols a browser as a phone of the first ward. A browser keeps one phone for each
// host name, which is "localhost" or "127.0.0.1".
func (s *Site) Invite(name, host string) (string, error) {
	link, err := s.run("invite", "--name", name, "--ward", wards[0])
	return strings.Replace(link, s.address.String(), s.door.origin(host), 1), err
}

// Close stops everything, and deletes the site.
func (s *Site) Close() error {
	for _, p := range s.phones {
		p.Close()
	}
	if s.door != nil {
		s.door.server.Close()
	}
	return errors.Join(s.Destroy(), os.RemoveAll(s.dir))
}
