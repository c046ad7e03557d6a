//go:build linux

package android_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
)

const (
	phoneIP = "192.168.77.50"
	// wifiMark is what standin/Networks.java marks a bound socket with.
	wifiMark = "100"
)

// A device is a phone with the APK installed: its dex on the stand-in, its engine under QEMU, and a network namespace of its own.
type device struct {
	owner     *testing.T // the test that it lasts for
	home      string
	classPath string
	namespace string // the id of a process in it
	java      *exec.Cmd
	input     io.WriteCloser
	shown     *sync.Map // the latest that the stand-in has said on each subject, since the phone was switched on
}

// start runs a program until the test ends.
func start(t *testing.T, cmd *exec.Cmd) *exec.Cmd {
	t.Helper()
	cmd.Stderr = t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	must(t, cmd.Start())
	t.Cleanup(func() { kill(cmd) })
	return cmd
}

// kill ends a program and its children outright.
func kill(cmd *exec.Cmd) {
	if cmd.ProcessState == nil {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // it may have ended already
		_ = cmd.Wait()
	}
}

func install(t *testing.T, apk string) *device {
	t.Helper()
	d := &device{owner: t, home: t.TempDir()}
	d.classPath = strings.Join([]string{
		d.path("app.jar"), d.path("standin"), "../bin/android/android.jar", "/usr/share/java/javassist.jar", "/usr/share/java/jna.jar",
	}, ":")
	if out := run(t, "env", "PYTHON=/usr/bin/python3", "enjarify", "-o", d.path("app.jar"), apk); !strings.Contains(out, " 0 classes had errors") {
		t.Fatal(out)
	}
	sources, err := filepath.Glob("standin/*.java")
	must(t, err)
	run(t, append([]string{"javac", "-cp", d.classPath, "-d", d.path("standin")}, sources...)...)

	// The engine needs no library, but names Android's loader. Debian's does the same for it.
	run(t, "unzip", "-q", apk, "lib/*", "-d", d.home)
	must(t, os.MkdirAll(d.path("system/bin"), 0o700))
	must(t, os.Symlink("/usr/aarch64-linux-gnu/lib/ld-linux-aarch64.so.1", d.path("system/bin/linker64")))
	script := fmt.Sprintf("#!/bin/sh\necho $$ >%q\nexec ../bin/android/qemu-aarch64 -L %q %q \"$@\"\n", d.path("pid"), d.home, d.path("lib/arm64-v8a/liblifeboat.so"))
	must(t, os.WriteFile(d.path("lib/liblifeboat.so"), []byte(script), 0o700))
	return d
}

func (d *device) path(name string) string { return filepath.Join(d.home, name) }

// joinWiFi links the phone to the test's own namespace, which takes the given addresses. As on a Wi-Fi with no internet,
// the phone has a route there only for a socket that is bound to that network, names its interface, or was accepted from it.
func (d *device) joinWiFi(t *testing.T, addresses ...string) {
	t.Helper()
	if had, err := net.InterfaceAddrs(); err != nil || len(had) > 0 {
		t.Fatalf("this test must run in an empty network namespace, and has %v (%v)", had, err)
	}
	holder := exec.Command("unshare", "--net", "sh", "-c", "echo; exec sleep infinity")
	ready, err := holder.StdoutPipe()
	must(t, err)
	d.namespace = strconv.Itoa(start(t, holder).Process.Pid)
	_, err = ready.Read(make([]byte, 1))
	must(t, err)
	ours := []string{"link set lo up", "link add lan0 type veth peer wlan0 netns " + d.namespace, "link set lan0 up"}
	for _, address := range addresses {
		ours = append(ours, "addr add "+address+"/24 dev lan0")
	}
	for _, command := range ours {
		run(t, strings.Fields("ip "+command)...)
	}
	t.Cleanup(func() {
		must(t, exec.Command("sh", "-c", "ip link del lan0 && ip link set lo down && ip addr flush lo").Run())
	})
	for _, command := range []string{
		"link set lo up", "link set wlan0 up", "addr add " + phoneIP + "/24 dev wlan0 noprefixroute", "route add 192.168.77.0/24 dev wlan0 table 7",
		"rule add fwmark " + wifiMark + " table 7", "rule add oif wlan0 table 7", "rule add from " + phoneIP + " ipproto tcp table 7",
	} {
		run(t, d.inside(strings.Fields("ip "+command)...)...)
	}
	for _, adapter := range []string{"all", "wlan0"} { // or the phone would drop packets from where it has no ordinary route
		run(t, d.inside("sh", "-c", "echo 0 >/proc/sys/net/ipv4/conf/"+adapter+"/rp_filter")...)
	}
}

// inside makes a command run on the phone's network.
func (d *device) inside(words ...string) []string {
	return append([]string{"nsenter", "--net", "--target", d.namespace}, words...)
}

// boot switches the phone on, after cutting its power if it was on. Nobody opens the app.
func (d *device) boot(t *testing.T) {
	t.Helper()
	if d.java != nil {
		kill(d.java)
	}
	words := d.inside("java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", d.classPath, "Launcher", d.home, phoneIP)
	d.java = exec.Command(words[0], words[1:]...)
	output, err := d.java.StdoutPipe()
	must(t, err)
	d.input, err = d.java.StdinPipe()
	must(t, err)
	start(d.owner, d.java)
	shown := new(sync.Map)
	d.shown = shown
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			subject, state, _ := strings.Cut(lines.Text(), " ")
			shown.Store(subject, state)
		}
	}()
	d.do("boot")
}

// do has standin/Owner.java do some things to the phone.
func (d *device) do(acts ...string) { fmt.Fprintln(d.input, strings.Join(acts, "\n")) }

func (d *device) state(t *testing.T, subject string) string {
	t.Helper()
	if cause, crashed := d.shown.Load("crashed"); crashed {
		t.Fatalf("the app crashed: %v", cause)
	}
	state, _ := d.shown.Load(subject)
	text, _ := state.(string)
	return text
}

// await waits until a subject's state begins with want.
func (d *device) await(t *testing.T, subject, want string) {
	t.Helper()
	eventually(t, subject+" is "+want, func() bool { return strings.HasPrefix(d.state(t, subject), want) })
}

// page is the address that the web view has been given.
func (d *device) page(t *testing.T) *url.URL {
	t.Helper()
	d.await(t, "page", "http://127.0.0.1:")
	page, err := url.Parse(d.state(t, "page"))
	must(t, err)
	return page
}

// post makes a request of the engine from the phone itself, and returns its body and status.
func (d *device) post(t *testing.T, secret, method string, argument any) (body []byte, status string) {
	t.Helper()
	text, err := json.Marshal(argument)
	must(t, err)
	status = run(t, d.inside("curl", "--silent", "--noproxy", "*", "--output", d.path("answer"), "--write-out", "%{http_code}",
		"--header", "Authorization: Bearer "+secret, "--data-raw", string(text), "http://"+d.page(t).Host+"/engine/lifeboat/"+method)...)
	body, err = os.ReadFile(d.path("answer"))
	must(t, err)
	return body, status
}

// call calls the engine as its screens do.
func (d *device) call(t *testing.T, method string, argument any) []byte {
	t.Helper()
	body, status := d.post(t, d.page(t).Query().Get("secret"), method, argument)
	if status != "200" {
		t.Fatalf("%s: %s %s", method, status, body)
	}
	return body
}

// awaitOnBoard waits until the phone's own board has a patient.
func (d *device) awaitOnBoard(t *testing.T, key string) {
	t.Helper()
	eventually(t, "the board has "+key, func() bool {
		d.call(t, "work", map[string]any{"visible": true})
		return bytes.Contains(d.call(t, "board", nil), []byte(key))
	})
}

// killEngine does what Android may do to a child process.
func (d *device) killEngine(t *testing.T) {
	t.Helper()
	pid, err := strconv.Atoi(run(t, "cat", d.path("pid")))
	must(t, err)
	must(t, syscall.Kill(pid, syscall.SIGKILL))
}
