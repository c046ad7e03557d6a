package fleet

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestACutEndsAPhonesLinksBothWaysUntilItIsOver(t *testing.T) {
	caller, hub := newDoor(), newDoor()
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := doorListener{plain, hub, plain.Addr()}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close()
			_, _ = conn.Write([]byte{1}) // the caller sees a failure
		}
	}()
	read := func(conn net.Conn) error {
		_, err := conn.Read(make([]byte, 1))
		return err
	}
	call := func(want error) net.Conn {
		t.Helper()
		conn, err := caller.dial(t.Context(), "tcp", listener.Addr().String())
		if err == nil {
			err = read(conn)
		}
		if !errors.Is(err, want) {
			t.Fatalf("a call gave %v, want %v", err, want)
		}
		return conn
	}
	for d, refusal := range map[*door]error{caller: errCutOff, hub: io.EOF} {
		conn := call(nil)
		d.setCut(true)
		if read(conn) == nil {
			t.Error("a link outlived the cut")
		}
		call(refusal)
		d.setCut(false)
		call(nil)
	}
}
