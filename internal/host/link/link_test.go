package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/storage/kit"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// pair opens a link over loopback, and returns both of its ends.
func pair(t *testing.T, dialer Dialer) (client transport.Link, server *Conn) {
	id := must(must(kit.New("Test", nil, time.Now(), rand.Reader)).NewIdentity(rand.Reader))
	listener := Secure(must(net.Listen("tcp", "127.0.0.1:0")), ServerTLS(must(id.Leaves(nil, time.Now)).GetCertificate))
	accepted := make(chan *Conn, 1)
	web := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { accepted <- must(Accept(w, r)) })}
	go web.Serve(listener) //nolint:errcheck // it ends only when it is closed
	client = must(dialer.Dial(t.Context(), "https://"+listener.Addr().String()))
	server = <-accepted
	t.Cleanup(func() {
		client.Close()
		server.Close()
		web.Close()
	})
	return client, server
}

func TestBindingIsSharedByBothEndsAndNoOtherLink(t *testing.T) {
	client, server := pair(t, Dialer{})
	other, _ := pair(t, Dialer{})
	if len(client.Binding()) != 32 || !bytes.Equal(client.Binding(), server.Binding()) || bytes.Equal(client.Binding(), other.Binding()) {
		t.Errorf("client %x, server %x, another link %x", client.Binding(), server.Binding(), other.Binding())
	}
}

func TestLargestMessagePassesAndOneByteMoreDoesNot(t *testing.T) {
	client, server := pair(t, Dialer{})
	message := bytes.Repeat([]byte{7}, wire.MaxMessage+1)
	go func() { _ = errors.Join(client.Write(message[1:]), client.Write(message)) }()
	if got := must(server.Read()); !bytes.Equal(got, message[1:]) {
		t.Errorf("read %d bytes", len(got))
	}
	if _, err := server.Read(); err == nil {
		t.Error("an oversized message was read")
	}
}

type countingConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c countingConn) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func TestBytesOnTheAir(t *testing.T) {
	var air atomic.Int64
	client, server := pair(t, Dialer{Connect: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return countingConn{conn, &air}, err
	}})
	if handshake := air.Swap(0); handshake > 1300 {
		t.Errorf("opening a link took %d bytes", handshake)
	}
	const size = 16000
	go func() { _ = client.Write(make([]byte, size)) }()
	must(server.Read())
	if overhead := air.Load() - size; overhead > 30 {
		t.Errorf("a message cost %d bytes beyond its own: more than one frame in one record", overhead)
	}
}

func TestServerThatAppearsIsReachedAtTheNextKnock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		up := time.Now().Add(7 * time.Second)
		dialer := Dialer{Connect: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if time.Now().Before(up) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			conn, _ := net.Pipe()
			return conn, nil
		}}
		if _, err := dialer.knock(t.Context(), "tcp", "server:1"); err != nil || time.Since(up) > knockEvery {
			t.Errorf("reached %v after it came up: %v", time.Since(up), err)
		}
	})
}

func TestALargeSiteKnocksNoMoreOftenThanASmallerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		siteKnocks := func(phones int) int {
			var knocks atomic.Int32
			dialer := Dialer{Connect: func(ctx context.Context, _, _ string) (net.Conn, error) {
				knocks.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			}}
			ctx, cancel := context.WithTimeout(transport.Among(t.Context(), phones), 63900*time.Millisecond)
			defer cancel()
			_, _ = dialer.knock(ctx, "tcp", "server:1")
			return phones * int(knocks.Load())
		}
		if small, large := siteKnocks(2000), siteKnocks(16000); large > small || large == 0 {
			t.Errorf("2,000 phones knock %d times, and 16,000 knock %d times", small, large)
		}
	})
}

func TestCleanURL(t *testing.T) {
	for text, want := range map[string]string{
		"https://192.0.2.1:7443": "https://192.0.2.1:7443",
		"https://Clinic.local/":  "https://clinic.local:443",
		"https://[::1]:9":        "https://[::1]:9",
		"192.0.2.1:7443":         "",
		"http://192.0.2.1:7443":  "",
		"https://a:0":            "",
		"https://a:65536":        "",
		"https://a:1/sync":       "",
		"https://:1":             "",
	} {
		if got, err := CleanURL(text); got != want || (err == nil) != (want != "") {
			t.Errorf("CleanURL(%q) = %q, %v", text, got, err)
		}
	}
}

func TestAHandshakeHasItsWholeTimeHoweverLateTheAnswerCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		up := time.Now().Add(DialTimeout - time.Second)
		dialer := Dialer{Connect: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if time.Now().Before(up) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			silent, _ := net.Pipe()
			return silent, nil
		}}
		_, err := dialer.Dial(t.Context(), "https://server:1")
		if waited := time.Since(up); err == nil || waited < DialTimeout || waited > DialTimeout+knockEvery {
			t.Errorf("gave up %v after the server came up: %v", waited, err)
		}
	})
}

func TestShortMessagesShareARecordAndALongOneDoesNotHoldThemUp(t *testing.T) {
	var air atomic.Int64
	client, server := pair(t, Dialer{Connect: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return countingConn{conn, &air}, err
	}})
	const record, shortHeader, longHeader, mask = 22, 2, 4, 4
	messages := [][]byte{{1}, {2, 2}, {3, 3, 3}, make([]byte, 3000), {4}, {5}}
	for _, way := range []struct {
		from, to transport.Link
		mask     int64
	}{{client, server, mask}, {server, client, 0}} {
		air.Store(0)
		if err := way.from.Write(messages...); err != nil {
			t.Fatal(err)
		}
		for _, want := range messages {
			if got := must(way.to.Read()); !bytes.Equal(got, want) {
				t.Fatalf("read %d bytes, want %d", len(got), len(want))
			}
		}
		if want := 3008 + 3*record + 5*shortHeader + longHeader + 6*way.mask; air.Load() != want {
			t.Errorf("they took %d bytes, want %d", air.Load(), want)
		}
	}
}
