package e2e

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sys/unix"
)

var satelliteDown = flag.Duration("satellite.down", 0, "keep the link down for this much longer between its spells")

const (
	satelliteBytesPerSecond = 256_000 / 8
	satelliteOneWay         = 350 * time.Millisecond
	satelliteQueue          = 2 * time.Second // of packets; any more are dropped
	satelliteSpell          = 20 * time.Second
)

// A satellite carries IP packets between this network and headquarters', so that TCP meets its delays and losses. While it
// is down it drops them in silence, and it never lets headquarters open a connection.
type satellite struct {
	t     *testing.T
	up    atomic.Bool
	enter []string // runs a command in headquarters' network
}

func newSatellite(t *testing.T, ip func(...string)) *satellite {
	holder := launch(t, exec.Command("unshare", "-n", "sh", "-c", "echo ready; exec cat"))
	eventually(t, "headquarters has a network", func() bool { return holder.stdout.String() != "" })
	pid := strconv.Itoa(holder.cmd.Process.Pid)
	s := &satellite{t: t, enter: []string{"-t", pid, "-n"}}
	site, headquarters := openTunnel(t, "site0"), openTunnel(t, "hq0")
	ip("link set hq0 netns "+pid, "addr add 10.9.0.1/24 dev site0", "link set site0 up")
	s.run("sh", "-c", "ip link set lo up && ip addr add 10.9.0.2/24 dev hq0 && ip link set hq0 up")
	go s.carry(site, headquarters, func([]byte) bool { return true })
	go s.carry(headquarters, site, func(packet []byte) bool {
		const protocol, tcp, flags, syn = 9, 6, 33, 2
		return len(packet) <= flags || packet[protocol] != tcp || packet[flags] != syn
	})
	return s
}

func openTunnel(t *testing.T, name string) *os.File {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	check(t, err)
	request, err := unix.NewIfreq(name)
	check(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(t, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	tunnel := os.NewFile(uintptr(fd), name)
	t.Cleanup(func() { tunnel.Close() })
	return tunnel
}

func (s *satellite) carry(from, to *os.File, passes func(packet []byte) bool) {
	type inFlight struct {
		packet []byte
		lands  time.Time
	}
	air := make(chan inFlight, 4096)
	defer close(air)
	go func() {
		for p := range air {
			if time.Sleep(time.Until(p.lands)); s.up.Load() {
				_, _ = to.Write(p.packet) // the test may be over
			}
		}
	}()
	for free := time.Now(); ; {
		packet := make([]byte, 1500)
		n, err := from.Read(packet)
		if err != nil {
			return
		}
		if wait := max(0, time.Until(free)); s.up.Load() && passes(packet[:n]) && wait < satelliteQueue {
			free = time.Now().Add(wait + time.Duration(n)*time.Second/satelliteBytesPerSecond)
			air <- inFlight{packet[:n], free.Add(satelliteOneWay)}
		}
	}
}

func (s *satellite) command(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append(s.enter[:len(s.enter):len(s.enter)], args...)...)
}

func (s *satellite) run(args ...string) string {
	s.t.Helper()
	out, err := s.command(args...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%q: %v: %s", args, err, out)
	}
	return string(out)
}

func TestAnAllergyCrossesASatelliteInTheFirstSpellAheadOfEarlierPhotos(t *testing.T) {
	t.Parallel()
	if tunnels, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0); err != nil {
		t.Skipf("cannot make a link of packets: %v", err)
	} else {
		tunnels.Close()
	}
	ip, inside := privateNetwork(t)
	if !inside {
		return
	}
	link := newSatellite(t, ip)
	site, first, phones := team(t, "amal", "bea", "chen")
	phones[0].register("P-1", "Yusuf")
	hq := site.path("hq")
	mirror := launch(t, link.command(binary, "serve", "--data", hq, "--listen", "10.9.0.2:7443", "--kit", site.kit, "--mirror", "--no-mdns"))
	eventually(t, "the mirror listens", func() bool { return mirror.stdout.String() != "" })
	copied := func() int64 { return gjson.Get(link.run(binary, "status", "--data", hq, "--json"), "events").Int() }
	link.up.Store(true)
	run(t, "setting", "mirror", "--data", first.dir, "10.9.0.2:7443")
	eventually(t, "the mirror has the site's first records", func() bool { return copied() == 4 })

	// The second time, the link goes down with the first photos on their way.
	for spell, substance := range []string{"latex", "penicillin"} {
		link.up.Store(false)
		for i := range 8 {
			phones[1].input(pictureLine(fmt.Sprint(substance, i), 250_000))
		}
		awaitAll("safe", phones[1])
		phones[0].input(strings.Replace(latex, "latex", substance, 1))
		awaitAll("safe", phones[0])
		eventually(t, "the site misses the mirror", func() bool { return !first.statusField("role.mirror_calls.0.connected").Bool() })
		time.Sleep(*satelliteDown)

		link.up.Store(true)
		began := time.Now()
		defer time.AfterFunc(satelliteSpell, func() { link.up.Store(false) }).Stop()
		eventually(t, "the allergy has crossed", func() bool {
			return strings.Contains(link.run(binary, "evacuate", "--data", hq, "--out", site.path(fmt.Sprint(time.Now().UnixNano()))), substance)
		})
		t.Logf("in spell %d the allergy was read at headquarters after %v", spell+1, time.Since(began).Round(100*time.Millisecond))
		if spell == 0 {
			eventually(t, "the first spell ends", func() bool { return !link.up.Load() })
		}
	}
}
