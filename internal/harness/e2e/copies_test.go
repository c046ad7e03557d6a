package e2e

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
)

// team is a site of phones that have each saved a write, and that the server knows to be within each other's reach.
func team(t *testing.T, names ...string) (*site, *server, []*phone) {
	site, first := newSite(t)
	phones := site.enrol(first, names...)
	write("safe", 1, phones...)
	first.awaitHubs(len(phones))
	return site, first, phones
}

func (s *server) statusField(path string) gjson.Result {
	return gjson.Get(run(s.t, "status", "--data", s.dir, "--json"), path)
}

func (s *server) awaitHubs(hubs int) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint("the site has ", hubs, " hubs"), func() bool { return s.statusField("if_server_died.hubs").Int() == int64(hubs) })
}

// writeCopied has each phone make n writes, and waits until it has been told that each is copied.
func writeCopied(n int, phones ...*phone) {
	write("local", n, phones...)
	for _, p := range phones {
		p.t.Helper()
		eventually(p.t, "the writes of "+p.name+" are copied", func() bool {
			copied := p.told("copied")
			for line := p.lines - n + 1; line <= p.lines; line++ {
				if copied[line].ID == "" {
					return false
				}
			}
			return true
		})
	}
}

func (s *site) destroyPhone(p *phone) {
	p.kill()
	check(s.t, os.RemoveAll(s.path(p.name)))
}

// peerAddress is where a phone listens for the others.
func (s *site) peerAddress(p *phone) string {
	port, err := os.ReadFile(filepath.Join(s.path(p.name), "port"))
	check(s.t, err)
	return "127.0.0.1:" + string(port)
}

func TestACopiedWriteOutlivesItsAuthorAndAnyOtherPhone(t *testing.T) {
	t.Parallel()
	names := []string{"amal", "bea", "chen", "dara", "eli"}
	for other := 1; other < len(names); other++ {
		t.Run(names[other], func(t *testing.T) {
			t.Parallel()
			site, first, phones := team(t, names...)
			first.destroy()
			writeCopied(100, phones[0])
			site.destroyPhone(phones[0])
			site.destroyPhone(phones[other])
			for _, p := range slices.Concat(phones[1:other], phones[other+1:]) {
				p.kill() // only what is on its disk may count
				site.runPhone(p.name)
			}

			second := site.blank("second", first.address())
			second.await("caught-up", 105)
			eventually(t, "only the two destroyed phones are unheard", func() bool {
				return slices.Equal(slices.Sorted(slices.Values(second.status().Unheard)), []string{"amal", names[other]})
			})
			hasEachOnce(t, run(t, "export", "--data", second.dir, "--partial"), phones...)
			if text := run(t, "status", "--data", second.dir); !strings.Contains(text, "100 records came from") || !strings.Contains(text, "amal's records are known up to") {
				t.Errorf("the status does not say what the holders brought:\n%s", text)
			}
		})
	}
}

func TestAnyOnePhoneOfATeamHandsOverEveryonesWrites(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen", "dara")
	first.stop()
	writeCopied(20, phones...)
	site.eachHandsOverAll(first, 84, phones)
}

// eachHandsOverAll tries each phone, and each phone's file, alone against a copy of a stopped server's folder.
func (s *site) eachHandsOverAll(stopped *server, events int, phones []*phone) {
	restart := func(name, address string) *server {
		s.copyFolder(filepath.Base(stopped.dir), name)
		return s.serve(name, address, "--no-mdns")
	}
	for _, p := range phones { // a write is copied at three phones, so the fourth may still be getting it
		base := restart("for the file of "+p.name, anyPort)
		run(s.t, "unlock", "--data", base.dir, "--kit", s.kit) // no phone looks there
		eventually(s.t, "the file of "+p.name+" has every write", func() bool {
			_, _, err := try("receive", "--data", base.dir, s.handOver(p.name))
			return err == nil && base.status().Events == events
		})
		hasEachOnce(s.t, run(s.t, "export", "--data", base.dir, "--partial"), phones...)
		base.destroy()
	}
	for _, p := range phones {
		p.kill()
	}
	for _, p := range phones {
		base := restart("for "+p.name, anyPort)
		back := s.runPhone(p.name, "--server", base.url)
		eventually(s.t, p.name+" has handed over every write", func() bool { return base.status().Events == events })
		hasEachOnce(s.t, run(s.t, "export", "--data", base.dir, "--partial"), phones...)
		back.kill()
		base.destroy()
	}
}

func TestAPhoneKeepsItsPortAndDoesWithoutIt(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	address := site.peerAddress(phones[0])
	first.destroy()
	phones[0].kill()
	again := site.runPhone("amal")
	writeCopied(1, again, phones[1])
	if now := site.peerAddress(again); now != address {
		t.Errorf("the phone moved from %s to %s", address, now)
	}

	var moved []*phone
	for _, p := range []*phone{again, phones[1], phones[2]} {
		p.kill()
		taken, err := net.Listen("tcp", site.peerAddress(p))
		check(t, err)
		defer taken.Close()
	}
	for _, p := range phones {
		moved = append(moved, site.runPhone(p.name))
	}
	writeCopied(1, moved...)
}

func TestAStrangerGetsNothingFromAPhoneAndCostsItNothing(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	first.destroy()
	writeCopied(5, phones...)
	noise := make([]byte, wire.MaxMessage+1)
	rand.Read(noise)
	for _, p := range phones {
		for what, messages := range map[string][][]byte{
			"noise": {noise[:100]}, "an oversized message": {noise}, "a flood": slices.Repeat([][]byte{wire.Encode(&wire.Ping{})}, 100_000),
		} {
			stranger, err := link.Dialer{}.Dial(t.Context(), "https://"+site.peerAddress(p))
			check(t, err)
			giveUp := time.AfterFunc(patience, func() { stranger.Close() })
			go stranger.Write(messages...) //nolint:errcheck // it is expected to be cut off
			for reply, err := stranger.Read(); err == nil; reply, err = stranger.Read() {
				if len(reply) > 200 {
					t.Errorf("%s answered %s with %d bytes", p.name, what, len(reply))
				}
			}
			if !giveUp.Stop() {
				t.Errorf("%s did not hang up on %s", p.name, what)
			}
			stranger.Close()
		}
		for range 600 { // more than a phone has room for, and they stay open
			idle, err := net.Dial("tcp", site.peerAddress(p))
			check(t, err)
			defer idle.Close()
		}
	}
	phones[0].kill()
	again := site.runPhone("amal") // which must get in past them
	writeCopied(5, again)
	second := site.blank("second", first.address())
	second.await("whole", 23)
	hasEachOnce(t, second.export(), append(phones, again)...)
}
