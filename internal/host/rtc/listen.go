// Package rtc lets browsers dial a native phone, by WebRTC-direct: WebRTC with no signalling, and no STUN or TURN server.
//
// A browser knows the phone's address and certificate from its list of hubs, so it can write the phone's session
// description for itself. The phone works out the browser's from the first packet that it gets. It never sends first.
//
// # Invariants
//
//  1. Neither ICE nor DTLS decides who is calling. The engine does, by proofs that cover both ends' certificates.
//  2. Until then a caller has the limits of one that comes by TLS, on time, bytes and places. They apply to its packets,
//     before any WebRTC code reads them.
//  3. One seed always gives the same certificate, so a remembered address outlives a restart.
package rtc

import (
	"context"
	"net"
	"sync"

	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
)

// AnswerBrowsers takes the links that browsers open to a UDP address, until stop is called. It calls serve with each, on a
// goroutine of its own, and closes the link when serve returns. Stopping closes them all. The seed must be secret.
func AnswerBrowsers(address *net.UDPAddr, seed [32]byte, serve func(transport.Caller)) (_ direct.Entry, stop func(), err error) {
	own, err := newIdentity(seed)
	if err != nil {
		return direct.Entry{}, nil, err
	}
	socket, err := net.ListenUDP("udp", address)
	if err != nil {
		return direct.Entry{}, nil, err
	}
	lan.Bind(socket)
	listener := &callers{socket: socket}
	ctx, cancel := context.WithCancel(context.Background())
	answer := func(conn net.Conn, admit func()) {
		// A failed handshake is not logged, since anyone on the network can cause one.
		_ = runSession(ctx, conn, own, func(opened transport.Link) { serve(caller{opened, admit}) })
	}
	var answering sync.WaitGroup
	answering.Go(func() { link.AnswerDatagrams(listener, answer) })
	entry := direct.Entry{Port: uint16(listener.Addr().(*net.UDPAddr).Port), Fingerprint: own.fingerprint}
	return entry, func() {
		cancel()
		_ = listener.Close() // the socket is open, so this cannot fail
		answering.Wait()
		socket.Close()
	}, nil
}

type caller struct {
	transport.Link
	admit func()
}

func (c caller) Admit() { c.admit() }
