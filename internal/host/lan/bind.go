package lan

import (
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"
)

const bindWithin = 2 * time.Second

var binder atomic.Pointer[net.UnixAddr]

// SetBinder names the Unix socket at which a shell ties sockets to the Wi-Fi.
func SetBinder(address string) { binder.Store(&net.UnixAddr{Net: "unix", Name: address}) }

// Control is for a net.Dialer or a net.ListenConfig. It lends a new socket to the shell, if there is one. It never
// fails: a socket that could not be tied to the Wi-Fi uses the default network, which is usually the same one.
func Control(_, address string, socket syscall.RawConn) error {
	shell := binder.Load()
	if to, _ := netip.ParseAddrPort(address); shell == nil || to.Addr().IsLoopback() {
		return nil
	}
	if conn, err := net.DialUnix("unix", nil, shell); err == nil {
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(bindWithin))
		_ = socket.Control(func(descriptor uintptr) {
			_, _, _ = conn.WriteMsgUnix([]byte{0}, attached(descriptor), nil)
			_, _ = conn.Read(make([]byte, 1)) // the shell closes the connection once it has finished
		})
	}
	return nil
}

// Bind is Control for a socket that is open already.
func Bind(socket syscall.Conn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = Control("", "", raw)
	}
}
