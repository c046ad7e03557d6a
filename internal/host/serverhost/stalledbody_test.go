package serverhost

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A oneCaller is a listener with a single connection.
type oneCaller chan net.Conn

func (l oneCaller) Addr() net.Addr { return &net.TCPAddr{} }
func (l oneCaller) Close() error   { close(l); return nil }
func (l oneCaller) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// answerWithin sends some text to a server, and gives all that comes back. The server must hang up in time.
func answerWithin(t *testing.T, limit time.Duration, routes http.HandlerFunc, request string) string {
	caller, served := net.Pipe()
	listener := make(oneCaller, 1)
	listener <- served
	web := boundedServer(routes)
	go func() { _ = web.Serve(listener) }()
	defer func() {
		caller.Close()
		web.Close()
		time.Sleep(time.Hour) // simulated, since the server lingers over a connection that it closes
	}()
	_ = caller.SetDeadline(time.Now().Add(limit))
	_, _ = io.WriteString(caller, request)
	answer, err := io.ReadAll(caller)
	if err != nil {
		t.Errorf("after %q: %v", answer, err)
	}
	return string(answer)
}

func TestAStalledBodyThatNobodyReadsIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := answerWithin(t, 65*time.Second, http.NotFound, "POST /mistyped HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n{")
		if !strings.HasPrefix(answer, "HTTP/1.1 404") {
			t.Errorf("the answer is %q", answer)
		}
	})
}

func TestARequestThatHasArrivedOutlastsTheTimeToSendIt(t *testing.T) {
	slow := func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(10 * time.Minute)
		if r.Context().Err() == nil {
			_, _ = io.WriteString(w, "done")
		}
	}
	for _, rest := range []string{"\r\n", "Content-Length: 2\r\n\r\n{}"} {
		synctest.Test(t, func(t *testing.T) {
			if answer := answerWithin(t, time.Hour, slow, "POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n"+rest); !strings.HasSuffix(answer, "done") {
				t.Errorf("the answer is %q", answer)
			}
		})
	}
}
