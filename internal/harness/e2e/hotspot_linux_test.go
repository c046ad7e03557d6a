package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The test runs itself again in a network namespace of its own, where the phones can change networks, and where
// their multicast reaches nobody else.
func TestATeamOnANewNetworkKeepsCopying(t *testing.T) {
	t.Parallel()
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
	joinNetwork := func(address string) {
		ip("link add lan0 type veth peer wifi0", "addr add "+address+"/24 dev lan0", "link set lan0 up", "link set wifi0 up")
	}
	ip("link set lo up")
	joinNetwork("192.168.1.2")
	root := t.TempDir()
	site := &site{t: t, root: root, kit: filepath.Join(root, "kit")}
	run(t, "init", "--data", site.path("first"), "--kit", site.kit, "--name", "Ridgeback")
	first := site.serve("first", "192.168.1.2:7443")
	phones := site.enrol(first, "amal", "bea", "chen", "dara")
	write("safe", 1, phones...)
	first.awaitHubs(len(phones))

	first.stop()
	writeCopied(10, phones...)
	ip("link del lan0") // no address that the phones remember is of use now
	joinNetwork("192.168.43.7")
	writeCopied(10, phones...)
	site.eachHandsOverAll(first, 84, phones)
}
