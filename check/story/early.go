//go:build unix

package story

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

const (
	// longPast is just over 24 pages. A replacement takes a snapshot only in place of 16 or more.
	longPast = 24*16384 + 1000
	// earlyLinkRate is each link's bytes a second. The long past then takes over ten seconds to come back.
	earlyLinkRate = 800e3
)

// What the site has before its long past, and what is written once its server is gone.
const (
	beforeTheLongPast = `{"type":"patient","key":"quiet","kind":"register","body":{"ward":"A","admit":true}}
{"type":"patient","key":"quiet","kind":"allergy","body":{"substance":"latex"}}
{"type":"patient","key":"gone","kind":"register","body":{"ward":"A","admit":true}}
{"type":"patient","key":"gone","kind":"discharge","body":{"outcome":"home"}}
{"type":"patient","key":"leaver","kind":"register","body":{"ward":"A","admit":true}}
{"type":"blood_unit","key":"kept","kind":"blood_receive","body":{}}
{"type":"blood_unit","key":"spoilt","kind":"blood_receive","body":{}}
`
	inTheOutage = `{"type":"patient","key":"leaver","kind":"discharge","body":{"outcome":"home"}}
{"type":"patient","key":"newcomer","kind":"register","body":{"ward":"A","admit":true}}
{"type":"blood_unit","key":"spoilt","kind":"blood_discard","body":{}}
`
)

// A wanted is what a list must have before those and after them: a key for each row, and a patient's allergies after it.
type wanted struct{ before, after string }

var earlyLists = map[string]wanted{
	"board":          {"leaver, quiet latex", "newcomer, quiet latex"},
	"blood?in_stock": {"kept, spoilt", "kept"},
}

// earlyAuthor is the phone that writes them all.
const earlyAuthor = "early-c"

// listsComeEarly has a blank server fetch a long past over slow links. Each plain read of its board or its stock must be
// refused or right, and one of each must be given early. The site is one of its own, like that of listIsCut.
func (s *site) listsComeEarly() {
	front, back := s.newServer("early"), freeAddress()
	kit := s.path("early.kit")
	s.run("init", "--data", front.dir, "--kit", kit, "--name", "Early")
	front.cmd = s.listen(front.dir, front.address)
	defer front.kill()
	trusting := get(client.Trusting(authority(front.api.URL)))
	var phones []*exec.Cmd
	defer func() {
		for _, cmd := range phones {
			kill(cmd)
		}
	}()
	join := func(name string) (writes io.Writer) {
		s.run("phone", "join", "--data", s.path(name), s.run("invite", "--data", front.dir, "--name", name))
		cmd := s.command("phone", "run", "--data", s.path(name), "--sync", syncPeriod.String(), "--budget", "500MB")
		writes = get(cmd.StdinPipe())
		must(cmd.Start())
		phones, s.started = append(phones, cmd), append(s.started, cmd)
		return writes
	}
	join("early-a")
	join("early-b")
	author := join(earlyAuthor)
	s.writeLongPast(author, front.dir)
	join("early-d")          // the others' snapshots are of the first 16 pages
	s.pause(10 * syncPeriod) // no command shows that the phones have their snapshots

	front.kill()
	must(os.RemoveAll(front.dir))
	get(io.WriteString(author, inTheOutage))
	s.pause(2 * syncPeriod)
	listener := get(net.Listen("tcp", front.address))
	defer background(s.ctx, func(ctx context.Context) { relaySlowly(ctx, listener, back) })()
	front.cmd = s.listen(front.dir, back, "--kit", kit, "--url", front.api.URL)
	token := s.run("token", "--data", front.dir, "--name", "early")
	s.readListsUntilWhole(&client.API{URL: "https://" + back, HTTP: trusting, Log: s.log, Token: func() string { return token }})
}

// writeLongPast waits for each page to be stamped, so that no wait is long.
func (s *site) writeLongPast(author io.Writer, dir string) {
	lines := bufio.NewWriter(author)
	get(lines.WriteString(beforeTheLongPast))
	for n := 1; n <= longPast; n++ {
		get(fmt.Fprintf(lines, `{"type":"stores","key":"S-%d","kind":"note","body":%s}`+"\n", n%100, s.largeBody(160)))
		if n%16384 == 0 || n == longPast {
			must(lines.Flush())
			must(s.awaitFolder(dir, func(status client.Status) bool { return status.Events >= n }))
		}
	}
	must(s.awaitFolder(dir, func(status client.Status) bool { return status.Unsafe == 0 }))
}

func (s *site) readListsUntilWhole(api *client.API) {
	cameEarly := map[string]bool{}
	for whole, deadline := false, time.Now().Add(3*patience); !whole; s.pause(100 * time.Millisecond) {
		must(unless(time.Now().Before(deadline), "the long past is not back"))
		for path, want := range earlyLists {
			reply, err := api.Get(s.ctx, path)
			if err != nil || reply.Code != http.StatusOK {
				continue
			}
			list := readList(reply.Body)
			s.expect(4, "a list that is given in a rebuild has just what it should, and says that it is early", list.fault(want))
			cameEarly[path] = cameEarly[path] || list.Early
			whole = list.Standing.State == record.Whole
		}
	}
	for path := range earlyLists {
		s.expect(5, "the board and the stock come before a long past is back", unless(cameEarly[path], "%s did not", path))
	}
}

// A list is the board, or the stock of blood.
type list struct {
	Standing        client.Standing
	Early, Partial  bool
	Patients, Units []struct {
		Key       string
		Allergies []struct{ Substance string }
	}
}

func readList(body []byte) (l list) {
	must(json.Unmarshal(body, &l))
	return l
}

func (l list) fault(want wanted) error {
	var rows []string
	for _, row := range slices.Concat(l.Patients, l.Units) {
		words := []string{row.Key}
		for _, allergy := range row.Allergies {
			words = append(words, allergy.Substance)
		}
		rows = append(rows, strings.Join(words, " "))
	}
	slices.Sort(rows)
	if l.Standing.State == record.Rebuilding && (!l.Early || !l.Partial) {
		return fmt.Errorf("it is given in a rebuild, as early=%t and partial=%t", l.Early, l.Partial)
	}
	got := strings.Join(rows, ", ")
	return unless(got == want.after || got == want.before && slices.Contains(l.Standing.Unheard, earlyAuthor), "it has %q, and should have %q", got, want.after)
}

// relaySlowly passes connections on until ctx ends, and holds what phones send to earlyLinkRate.
func relaySlowly(ctx context.Context, listener net.Listener, to string) {
	const piece = 8 << 10
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", to)
		if err != nil {
			near.Close()
			continue
		}
		link, cut := context.WithCancel(ctx)
		context.AfterFunc(link, func() { near.Close(); far.Close() })
		go func() {
			defer cut()
			_, _ = io.Copy(near, far) // either end's closing ends the link
		}()
		go func() {
			defer cut()
			for buffer := make([]byte, piece); ; {
				n, errRead := near.Read(buffer)
				if _, err := far.Write(buffer[:n]); err != nil || errRead != nil {
					return
				}
				time.Sleep(time.Duration(n) * time.Second / earlyLinkRate)
			}
		}()
	}
}
