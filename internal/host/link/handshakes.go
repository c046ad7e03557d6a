package link

import (
	"crypto/tls"
	"net"
	"net/http"
)

// WatchHandshakes makes an http.Server's ConnState. It reports each request as a completed handshake, and each
// connection that ends without one.
// It also tells of the end of each connection whose handshake did not fail.
func WatchHandshakes(note func(client net.Addr, completed bool), closed func(client net.Addr)) func(net.Conn, http.ConnState) {
	return func(conn net.Conn, state http.ConnState) {
		switch secure, ok := conn.(*tls.Conn); {
		case state == http.StateActive:
			note(conn.RemoteAddr(), true)
		case state == http.StateClosed && ok && !secure.ConnectionState().HandshakeComplete:
			note(conn.RemoteAddr(), false)
		case state == http.StateClosed:
			closed(conn.RemoteAddr())
		}
	}
}
