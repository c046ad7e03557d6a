package discovery

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// The test runs itself again in a network namespace of its own, where it may add and remove adapters.
func TestAnAnnouncementOutlivesItsAdapter(t *testing.T) {
	if os.Getenv("LIFEBOAT_TEST_NAMESPACE") == "" {
		if out, err := exec.Command("unshare", "-rn", "ip", "link", "add", "lan0", "type", "veth", "peer", "wifi0").CombinedOutput(); err != nil {
			t.Skipf("cannot make a private network: %v: %s", err, out)
		}
		again := exec.Command("unshare", "-rn", os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "LIFEBOAT_TEST_NAMESPACE=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	ip := func(commands ...string) {
		for _, words := range commands {
			if out, err := exec.Command("ip", strings.Fields(words)...).CombinedOutput(); err != nil {
				t.Fatalf("ip %s: %v: %s", words, err, out)
			}
		}
	}
	plug := func(address string) {
		ip("link add lan0 type veth peer wifi0", "addr add "+address+"/24 dev lan0", "link set lan0 up", "link set wifi0 up")
	}
	expect := func(service Service, address string) {
		t.Helper()
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); {
			if slices.ContainsFunc(Browse(t.Context(), service, ourSite, 1), func(f Found) bool { return f.Address == address }) {
				return
			}
		}
		t.Fatalf("%s is not found at %s", service, address)
	}

	ip("link set lo up")
	plug("192.0.2.2")
	stopServer := Announce(Instance{Service: Servers, Site: ourSite, IP: net.IPv4(192, 0, 2, 2), Port: 7443}, slog.Default())
	stopPhone := Announce(Instance{Service: Phones, Site: ourSite, Port: 7444}, slog.Default())
	expect(Servers, "192.0.2.2:7443")
	expect(Phones, "192.0.2.2:7444")

	ip("link del lan0")
	plug("192.0.2.2")
	expect(Servers, "192.0.2.2:7443")

	adapter, err := net.InterfaceByName("lan0")
	if err != nil {
		t.Fatal(err)
	}
	ip("link del lan0") // it comes back between two checks, and looks the same
	ip(fmt.Sprintf("link add lan0 index %d type veth peer wifi0 index 99", adapter.Index), "addr add 192.0.2.2/24 dev lan0", "link set lan0 up", "link set wifi0 up")
	expect(Servers, "192.0.2.2:7443")

	ip("link del lan0")
	plug("198.51.100.7")
	expect(Phones, "198.51.100.7:7444")
	if err := errors.Join(stopServer(), stopPhone()); err != nil {
		t.Error(err)
	}
}
