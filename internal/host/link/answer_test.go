package link

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
)

func TestPhonesShareABindingAndAnOversizedMessageEndsTheirLink(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	callers := make(chan transport.Caller, 1)
	stop, err := AnswerPhones(listener, func(c transport.Caller) { callers <- c })
	if err != nil {
		t.Fatal(err)
	}
	defer stop() //nolint:errcheck // the test is over
	dialled, err := Dialer{}.Dial(t.Context(), "https://"+listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	answered := <-callers
	defer answered.Close()
	if len(dialled.Binding()) == 0 || string(dialled.Binding()) != string(answered.Binding()) {
		t.Error("the two ends have different bindings")
	}
	answered.Admit()
	go dialled.Write(make([]byte, wire.MaxMessage), make([]byte, wire.MaxMessage+1)) //nolint:errcheck // the reader judges
	if largest, err := answered.Read(); len(largest) != wire.MaxMessage {
		t.Errorf("the largest message gave %d bytes and %v", len(largest), err)
	}
	if _, err := answered.Read(); err == nil {
		t.Error("an oversized message was read")
	}
}

// A door is a listener whose next connection the test supplies.
type door struct {
	net.Listener
	next net.Conn
}

func (d *door) Accept() (net.Conn, error) { return d.next, nil }

type connFrom struct {
	net.Conn
	host byte
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

// enter connects to a lobby from one of several addresses, and returns both ends.
func enter(l *lobby, host byte) (outside net.Conn, inside *visitor) {
	outside, end := net.Pipe()
	l.Listener.(*door).next = connFrom{end, host}
	conn, _ := l.Accept()
	return outside, conn.(*corkable).Conn.(*visitor)
}

func isCutOff(conn net.Conn) bool {
	_ = conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	_, err := conn.Read(make([]byte, 1))
	return errors.Is(err, io.EOF)
}

func TestAFloodOfConnectionsEvictsOnlyItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby(&door{})
		early, _ := enter(l, 1)
		firstOfFlood, _ := enter(l, 2)
		for range 2 * lobbySeats {
			enter(l, 2)
		}
		late, _ := enter(l, 3)
		if isCutOff(early) || isCutOff(late) || !isCutOff(firstOfFlood) || len(l.waiting) != lobbySeats {
			t.Errorf("the lobby has %v", l.byHost)
		}
	})
}

func TestOnlyAnAdmittedCallerGetsMoreBytesAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby(&door{})
		for admitted, want := range map[bool]int64{false: lobbyBytes, true: 3 * lobbyBytes} {
			outside, inside := enter(l, 1)
			go outside.Write(make([]byte, 3*lobbyBytes)) //nolint:errcheck // the reader judges
			if admitted {
				time.AfterFunc(time.Second, inside.leave)
			}
			got, _ := io.CopyN(io.Discard, inside, 3*lobbyBytes)
			time.Sleep(lobbyTime)
			if got != want || isCutOff(outside) == admitted {
				t.Errorf("admitted: %v; %d bytes were read; cut off: %v", admitted, got, isCutOff(outside))
			}
		}
	})
}
