package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"lifeboat/internal/host/discovery"
	"lifeboat/internal/storage/kit"
)

func TestATeamOnANewNetworkKeepsCopying(t *testing.T) {
	t.Parallel()
	ip, inside := privateNetwork(t)
	if !inside {
		return
	}
	joinNetwork := func(address string) {
		ip("link add lan0 type veth peer wifi0", "addr add "+address+"/24 dev lan0", "link set lan0 up", "link set wifi0 up")
	}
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

func TestAServerIsFoundOnEachOfItsNetworks(t *testing.T) {
	t.Parallel()
	ip, inside := privateNetwork(t)
	if !inside {
		return
	}
	ip("link add sat0 type veth peer sat1", "addr add 10.88.0.2/24 dev sat0", "link set sat0 up", "link set sat1 up")
	ip("link add lan0 type veth peer wifi0", "addr add 192.168.1.2/24 dev lan0", "link set lan0 up", "link set wifi0 up")
	root := t.TempDir()
	site := &site{t: t, root: root, kit: filepath.Join(root, "kit")}
	run(t, "init", "--data", site.path("first"), "--kit", site.kit, "--name", "Ridgeback")
	site.serve("first", ":7443")
	k, err := kit.Load(site.kit)
	if err != nil {
		t.Fatal(err)
	}
	for _, address := range []string{"10.88.0.2:7443", "192.168.1.2:7443"} {
		eventually(t, "the server is found at "+address, func() bool {
			return slices.ContainsFunc(discovery.Browse(t.Context(), discovery.Servers, k.Site(), 8), func(f discovery.Found) bool { return f.Address == address })
		})
	}
}
