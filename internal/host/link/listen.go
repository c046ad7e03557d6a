package link

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
)

// maxPlainRequest is the most that is read of a request that is not under TLS.
const maxPlainRequest = 16 << 10

var errPlain = errors.New("the client did not start TLS")

// Secure puts a listener under TLS. A browser that was given the address without its https:// is sent there.
func Secure(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(redirectingListener{listener}, config)
}

type redirectingListener struct{ net.Listener }

func (l redirectingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &corkable{Conn: &redirectingConn{Conn: conn}}, nil
}

// A redirectingConn looks at its first byte when TLS reads it, so the handshake's deadline covers the redirection too.
type redirectingConn struct {
	net.Conn
	begun bool
}

func (c *redirectingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.begun || n == 0 {
		return n, err
	}
	c.begun = true
	if p[0] < 'A' || p[0] > 'Z' { // an HTTP method starts with a capital, and TLS never does
		return n, err
	}
	plain := io.MultiReader(bytes.NewReader(p[:n]), io.LimitReader(c.Conn, maxPlainRequest))
	if r, err := http.ReadRequest(bufio.NewReader(plain)); err == nil {
		_ = redirect(c.Conn, r) // the connection ends either way
	}
	return 0, errPlain
}

// redirect refuses a request that has a token or data. A program that was sent on would keep sending them in clear.
func redirect(w io.Writer, r *http.Request) error {
	secure := "https://" + r.Host + r.URL.RequestURI()
	answer := &http.Response{
		StatusCode: http.StatusBadRequest, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {"text/plain; charset=utf-8"}}, ContentLength: -1,
		Body: io.NopCloser(strings.NewReader("Lifeboat answers only over HTTPS. Use " + secure + "\n")),
	}
	if r.Method == http.MethodGet && r.Header.Get("Authorization") == "" {
		answer.StatusCode = http.StatusFound
		answer.Header.Set("Location", secure)
	}
	return answer.Write(w)
}
