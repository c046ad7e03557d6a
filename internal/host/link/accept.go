package link

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/gorilla/websocket"
)

// ServerTLS returns a server's TLS settings, which spend no airtime on session tickets or on small records.
func ServerTLS(certificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)) *tls.Config {
	return &tls.Config{
		GetCertificate:              certificate,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

var upgrader = websocket.Upgrader{
	ReadBufferSize:  readBuffer,
	WriteBufferSize: writeBuffer,
	WriteBufferPool: &writeBuffers,
	// An app loaded from one server must reach its spare. No cookie opens a link, so the origin proves nothing.
	CheckOrigin: func(*http.Request) bool { return true },
}

// Accept turns a request into a link. If it cannot, it has answered the request.
func Accept(w http.ResponseWriter, r *http.Request) (*Conn, error) {
	socket, err := upgrader.Upgrade(corkingWriter{w}, r, nil)
	if err != nil {
		return nil, err
	}
	return newConn(socket)
}

// A corkingWriter gives its connection to a WebSocket as a corkable one.
type corkingWriter struct{ http.ResponseWriter }

func (w corkingWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	return &corkable{Conn: conn}, buffered, nil
}
