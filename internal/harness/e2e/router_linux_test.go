package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lifeboat/internal/host/discovery"
	"lifeboat/internal/storage/kit"
)

// A wifi is a network that passes no multicast. The test and its servers are on one machine of it, and each phone on another.
type wifi struct {
	*site
	ip       func(commands ...string)
	machines []string // the process that holds each phone's namespace
	phones   []*phone
}

// newWiFi starts a site at 192.168.1.2, with four phones, of which the first two are hubs. It gives nil outside the test's own namespace.
func newWiFi(t *testing.T) (*wifi, *server) {
	ip, inside := privateNetwork(t)
	if !inside {
		return nil, nil
	}
	root := t.TempDir()
	w := &wifi{site: &site{t: t, root: root, kit: filepath.Join(root, "kit")}, ip: ip}
	ip("link add air type bridge mcast_snooping 0", "link set air arp off multicast off up") // or it would answer for the server, which shares its namespace
	w.plugIn("lan0", "server", "")
	ip("addr add 192.168.1.2/24 dev lan0", "link set lan0 up")
	run(t, "init", "--data", w.path("first"), "--kit", w.kit, "--name", "Ridgeback", "--url", "https://192.168.1.2:7443", "--wifi", "Ward net")
	first := w.serve("first", "192.168.1.2:7443")
	for i, name := range []string{"amal", "bea", "chen", "dara"} {
		holder := launch(t, exec.Command("unshare", "-n", "sh", "-c", "echo; exec cat"))
		eventually(t, "the phone has a machine", func() bool { return holder.stdout.String() != "" })
		w.machines = append(w.machines, strconv.Itoa(holder.cmd.Process.Pid))
		w.plugIn("wlan0", name, "netns "+w.machines[i])
		w.lease(i, "192.168.1")
		run(t, "phone", "join", "--data", w.path(name), first.invite(name))
		w.phones = append(w.phones, w.runOn(i, name, fmt.Sprint("--powered=", i < 2)))
	}
	write("safe", 1, w.phones...)
	first.awaitHubs(len(w.phones))
	return w, first
}

func (w *wifi) plugIn(adapter, name, where string) {
	w.ip(fmt.Sprintf("link add %s type veth peer name %s %s", name, adapter, where),
		"link set "+name+" master air multicast off up", "link set "+name+" type bridge_slave mcast_flood off")
}

func (w *wifi) lease(machine int, subnet string) {
	cmd := exec.Command("nsenter", "-n", "-t", w.machines[machine], "ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(fmt.Sprintf("addr flush dev wlan0\naddr add %s.%d/24 dev wlan0\nlink set wlan0 up\nlink set lo up\n", subnet, 10+machine))
	if out, err := cmd.CombinedOutput(); err != nil {
		w.t.Fatalf("%v: %s", err, out)
	}
}

func (w *wifi) runOn(machine int, name string, args ...string) *phone {
	command := []string{"-n", "-t", w.machines[machine], binary, "phone", "run", "--data", w.path(name)}
	p := &phone{process: launch(w.t, exec.Command("nsenter", append(command, args...)...)), name: name}
	p.awaitLog("msg=connected")
	return p
}

func (w *wifi) moveServer(address string) {
	w.ip("addr flush dev lan0", "addr add "+address+"/24 dev lan0")
}

// newRouter gives every machine an address in another subnet.
func (w *wifi) newRouter(subnet string) {
	w.moveServer(subnet + ".2")
	for machine := range w.machines {
		w.lease(machine, subnet)
	}
}

// awaitWords waits until the status says some things.
func (s *server) awaitWords(texts ...string) {
	s.t.Helper()
	for _, text := range texts {
		eventually(s.t, "the status says "+text, func() bool { return strings.Contains(run(s.t, "status", "--data", s.dir), text) })
	}
}

func (s *server) awaitSettled() {
	s.t.Helper()
	eventually(s.t, "the status says no more of a move", func() bool {
		var st struct{ Role struct{ Moved *struct{} } }
		check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
		return st.Role.Moved == nil
	})
}

func TestAServerThatOutlivesItsRouterSaysWhatToSet(t *testing.T) {
	t.Parallel()
	w, first := newWiFi(t)
	if w == nil {
		return
	}
	w.ip("addr flush dev lan0")
	first.awaitWords("its machine has lost the address 192.168.1.2")
	w.ip("link add sat0 type veth peer sat1", "addr add 10.88.0.2/24 dev sat0", "link set sat0 up", "link set sat1 up")
	w.newRouter("192.168.8")
	first.awaitWords("This server is at https://192.168.8.2:7443, but phones knew it at https://192.168.1.2:7443. 4 phones have not",
		"set the router's own address to 192.168.1.1", "reserve 192.168.1.2 for this machine")
	write("local", 2, w.phones...)

	w.newRouter("192.168.1")
	awaitAll("safe", w.phones...)
	first.awaitSettled()
	hasEachOnce(t, first.export(), w.phones...)

	first.stop()
	w.newRouter("192.168.8")
	refused(t, "this machine does not have that address", "serve", "--data", first.dir, "--listen", "192.168.1.2:7443")
}

func TestOnePhoneThatIsToldBringsTheOthers(t *testing.T) {
	t.Parallel()
	w, first := newWiFi(t)
	if w == nil {
		return
	}
	first.destroy()
	writeCopied(2, w.phones...)
	w.moveServer("192.168.1.77")
	second := w.blank("second", "192.168.1.77:7443")
	second.awaitWords("phones knew it at https://192.168.1.2:7443. No phone has connected", "the Wi-Fi name “Ward net”")

	w.phones[3].stop() // so it comes back with a server at once, and nobody dials it
	w.runOn(3, "dara", "--server", second.url)
	awaitAll("safe", w.phones[:3]...)
	second.await("whole", 12)
	second.awaitSettled()
}

func TestAServerCallsPhonesOnANewSubnetThatHasNoMulticast(t *testing.T) {
	t.Parallel()
	w, first := newWiFi(t)
	if w == nil {
		return
	}
	first.destroy()
	w.newRouter("192.168.8")
	write("local", 2, w.phones...)
	k, err := kit.Load(w.kit)
	check(t, err)
	if found := discovery.Browse(t.Context(), discovery.Phones, k.Site(), 8); len(found) > 0 {
		t.Fatalf("this network passes multicast: %v", found)
	}
	second := w.blank("second", ":7443", "--call-phones")
	awaitAll("safe", w.phones...)
	second.awaitSettled()
	hasEachOnce(t, second.export(), w.phones...)
}

func TestAStandbyUnderANewRouterSaysWhatToSet(t *testing.T) {
	t.Parallel()
	w, first := newWiFi(t)
	if w == nil {
		return
	}
	w.ip("addr add 192.168.1.3/24 dev lan0")
	run(t, "standby", "--data", w.path("box"), "--kit", w.kit, "--url", "https://192.168.1.3:7444", "--peer", first.url)
	first.destroy()
	w.newRouter("192.168.8")
	box := w.switchOn("box")
	box.awaitWords("phones knew it at https://192.168.1.3:7444", "reserve 192.168.1.3 for this machine")
	write("local", 2, w.phones...)

	w.moveServer("192.168.1.3")
	for machine := range w.machines {
		w.lease(machine, "192.168.1")
	}
	awaitAll("safe", w.phones...)
	box.awaitSettled()
	hasEachOnce(t, box.export(), w.phones...)
}
