package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// privateNetwork runs the test again in a network namespace of its own, where it can change networks, and where its
// multicast reaches nobody else. In that second run it gives a way to call ip.
func privateNetwork(t *testing.T) (ip func(commands ...string), inside bool) {
	if os.Getenv("LIFEBOAT_TEST_NAMESPACE") == "" {
		if out, err := exec.Command("unshare", "-rn", "ip", "link", "add", "lan0", "type", "veth", "peer", "wifi0").CombinedOutput(); err != nil {
			t.Skipf("cannot make a private network: %v: %s", err, out)
		}
		again := exec.Command("unshare", "-rn", os.Args[0], "-test.run=^"+t.Name()+"$", "-program", binary)
		again.Env = append(os.Environ(), "LIFEBOAT_TEST_NAMESPACE=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return nil, false
	}
	ip = func(commands ...string) {
		for _, words := range commands {
			if out, err := exec.Command("ip", strings.Fields(words)...).CombinedOutput(); err != nil {
				t.Fatalf("ip %s: %v: %s", words, err, out)
			}
		}
	}
	ip("link set lo up")
	return ip, true
}
