package link

import (
	"net"
	"sync"
)

// AnswerDatagrams gives callers that come by UDP the same limits as those that come by TLS. The listener must give one
// connection for each remote address. Each is passed to serve on a goroutine of its own, with the function that admits it.
// AnswerDatagrams returns once the listener has been closed, and every call of serve has returned.
func AnswerDatagrams(listener net.Listener, serve func(conn net.Conn, admit func())) {
	var serving sync.WaitGroup
	defer serving.Wait()
	lobby := newLobby(listener)
	for conn, err := lobby.Accept(); err == nil; conn, err = lobby.Accept() {
		v := conn.(*corkable).Conn.(*visitor)
		serving.Go(func() { serve(datagramVisitor{v}, v.leave) })
	}
}

type datagramVisitor struct{ *visitor }

// Read drops datagrams beyond lobbyBytes until the visitor has left the lobby. If it waited, they would pile up, because
// UDP cannot tell a sender to stop. A real phone sends them again.
func (v datagramVisitor) Read(p []byte) (int, error) {
	for {
		n, err := v.Conn.Read(p)
		select {
		case <-v.left:
			return n, err
		default:
		}
		v.read = min(v.read+n, lobbyBytes)
		if err != nil || v.read < lobbyBytes {
			return n, err
		}
	}
}
