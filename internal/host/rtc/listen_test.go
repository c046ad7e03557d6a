package rtc

import (
	"bytes"
	"crypto/rand"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
)

// next reads one message in the background. It gives nil if the link fails.
func next(link transport.Link) <-chan []byte {
	read := make(chan []byte, 1)
	go func() {
		message, _ := link.Read()
		read <- message
	}()
	return read
}

func check(user string) []byte {
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(user)).Raw
}

// If this changes, browsers cannot reach an upgraded hub until a server has given them a new list.
func TestASeedAlwaysGivesTheSameCertificate(t *testing.T) {
	if got := listen(t).Fingerprint.String(); got != "eymFkedCop9jJI4CN5QyK5GTl0s7izn9OODAfAM8f8Q" {
		t.Errorf("the fingerprint is %s", got)
	}
}

func TestMessagesOfAnySizeCrossBothWays(t *testing.T) {
	browser, caller := listen(t).dial(t)
	caller.Admit()
	longest := make([]byte, wire.MaxMessage)
	rand.Read(longest)
	messages := [][]byte{{1}, longest, longest[:direct.MaxChunk], {2}}
	for _, ends := range [][2]transport.Link{{browser, caller}, {caller, browser}} {
		written := make(chan error, 1)
		go func() { written <- ends[0].Write(messages...) }()
		for _, want := range messages {
			if got := receive(t, next(ends[1])); !bytes.Equal(got, want) {
				t.Fatalf("sent %d bytes, and got %d others", len(want), len(got))
			}
		}
		must(0, receive(t, written))
	}
}

// A relay would be the second caller here, and would pass on a proof that the first made for its own binding.
func TestBothEndsHaveOneBindingThatNoOtherCallerHas(t *testing.T) {
	hub := listen(t)
	browser, caller := hub.dial(t)
	_, relay := hub.dial(t)
	if !bytes.Equal(browser.Binding(), caller.Binding()) || bytes.Equal(browser.Binding(), relay.Binding()) {
		t.Errorf("the browser has %x, its hub %x, and another link %x", browser.Binding(), caller.Binding(), relay.Binding())
	}
}

func TestALongMessageWaitsUntilItsSenderIsAdmitted(t *testing.T) {
	browser, caller := listen(t).dial(t)
	must(0, browser.Write(make([]byte, 100_000)))
	read := next(caller)
	select {
	case message := <-read:
		t.Fatalf("read %d bytes from a stranger", len(message))
	case <-time.After(500 * time.Millisecond):
	}
	caller.Admit()
	if got := len(receive(t, read)); got != 100_000 {
		t.Errorf("read %d bytes", got)
	}
}

func TestALinkEnds(t *testing.T) {
	for name, act := range map[string]func(testBrowser, transport.Caller){
		"when the hub closes it":     func(_ testBrowser, c transport.Caller) { c.Close() },
		"when the browser closes it": func(b testBrowser, _ transport.Caller) { b.connection.Close() },
		"at a chunk that is too big": func(b testBrowser, _ transport.Caller) {
			must(b.channel.Write(bytes.Repeat([]byte{0, 0, 0, 1, 7}, direct.MaxChunk/4)))
		},
		"at a second channel": func(b testBrowser, _ transport.Caller) { must(b.connection.CreateDataChannel("more", nil)) },
	} {
		t.Run(name, func(t *testing.T) {
			browser, caller := listen(t).dial(t)
			caller.Admit()
			read := next(caller)
			act(browser, caller)
			if message := receive(t, read); message != nil {
				t.Errorf("read %x", message)
			}
		})
	}
}

func TestWritingWaitsForABrowserThatDoesNotReadUntilTheLinkIsClosed(t *testing.T) {
	_, caller := listen(t).dial(t)
	caller.Admit()
	written := make(chan error, 1)
	go func() { written <- caller.Write(make([]byte, 4*wire.MaxMessage)) }()
	time.AfterFunc(500*time.Millisecond, func() { caller.Close() })
	if receive(t, written) == nil {
		t.Error("the hub buffered it all")
	}
}

func TestStrangersGiveWayToEachOtherAndKeepNoPhoneOut(t *testing.T) {
	hub := listen(t)
	member, admitted := hub.dial(t)
	admitted.Admit()
	_, stranger := hub.dial(t)
	evicted := next(stranger)
	for range 700 {
		conn := must(net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(hub.Port)}))
		t.Cleanup(func() { conn.Close() })
		must(conn.Write(check(rand.Text() + ":abcd")))
		time.Sleep(time.Millisecond) // so that the socket's buffer drops none
	}
	receive(t, evicted)
	hub.dial(t)
	must(0, member.Write([]byte("still here")))
	if got := string(receive(t, next(admitted))); got != "still here" {
		t.Errorf("read %q", got)
	}
}

func TestALinkFromBeforeARestartIsNotKeptAlive(t *testing.T) {
	conn := must(net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(listen(t).Port)}))
	defer conn.Close()
	name := rand.Text()
	answered := func() bool {
		check := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(name+":abcd"), stun.NewShortTermIntegrity(name))
		must(conn.Write(check.Raw))
		must(0, conn.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
		answer := make([]byte, maxPacket)
		for n, err := conn.Read(answer); err == nil; n, err = conn.Read(answer) {
			if bytes.Contains(answer[:n], check.TransactionID[:]) {
				return true
			}
		}
		return false
	}
	for tries := 1; !answered(); tries++ {
		if tries == 7 {
			t.Fatal("no check was answered")
		}
	}
	for steps := time.Duration(0); answered(); steps++ {
		if steps > 2*answerChecksFor/checkStep {
			t.Fatal("checks are still answered, though no handshake has begun")
		}
		time.Sleep(checkStep)
	}
}

func TestOnlyAWellFormedCheckStartsASession(t *testing.T) {
	name := strings.Repeat("a", 24)
	for _, packet := range [][]byte{nil, []byte("hello"), check(name), check("short:abcd"), check(name + ":abcd\r\na=candidate")} {
		if names, ok := credentialsIn(packet); ok {
			t.Errorf("%q gives %+v", packet, names)
		}
	}
}
