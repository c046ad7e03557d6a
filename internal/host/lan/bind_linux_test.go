package lan

import (
	"crypto/rand"
	"errors"
	"net"
	"syscall"
	"testing"
)

// takeSocket receives one lent socket as a shell does, and returns its type.
func takeSocket(shell *net.UnixListener) (int, error) {
	conn, err := shell.AcceptUnix()
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	control := make([]byte, syscall.CmsgSpace(4))
	if _, _, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control); err != nil {
		return 0, err
	}
	messages, err := syscall.ParseSocketControlMessage(control)
	if err != nil {
		return 0, err
	}
	descriptors, err := syscall.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, err
	}
	kind, err := syscall.GetsockoptInt(descriptors[0], syscall.SOL_SOCKET, syscall.SO_TYPE)
	return kind, errors.Join(err, syscall.Close(descriptors[0]))
}

func TestSocketsAreLentToTheShellUnlessTheyAreForLoopback(t *testing.T) {
	address := &net.UnixAddr{Net: "unix", Name: "@lifeboat-test-" + rand.Text()}
	shell, err := net.ListenUnix("unix", address)
	if err != nil {
		t.Fatal(err)
	}
	defer shell.Close()
	SetBinder(address.Name)
	defer binder.Store(nil)

	stream, err := (&net.ListenConfig{Control: Control}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	datagrams, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer datagrams.Close()
	go Bind(datagrams)
	if kind, err := takeSocket(shell); kind != syscall.SOCK_DGRAM || err != nil {
		t.Errorf("the first socket that was lent is of type %d (%v), and should be the UDP one", kind, err)
	}
}
