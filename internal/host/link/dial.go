package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/gorilla/websocket"

	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/storage/kit"
)

const (
	// DialTimeout bounds the wait for an answer, and then the handshakes.
	// It is long, so that handshakes on a crowded channel are not begun again.
	DialTimeout = 10 * time.Second
	// knockEvery is how often a connect that nothing answers is raced by a new one. TCP's own retries back off
	// to many seconds, all of which would be added to a rebuild.
	knockEvery = 400 * time.Millisecond
	// knockTimeout is how long each of those connects may take.
	knockTimeout = 3 * time.Second
)

// A Dialer opens links. The zero value uses the machine's own network.
type Dialer struct {
	// Connect, if set, opens the connection that TLS runs over.
	Connect func(ctx context.Context, network, address string) (net.Conn, error)
	// Once has it connect only once for each dial, and not knock. That suits a phone that has other hubs to try.
	Once bool
}

// Dial opens a link to the server at url, which has the form https://HOST:PORT.
func (d Dialer) Dial(ctx context.Context, url string) (transport.Link, error) {
	conn, err := d.DialPath(ctx, url, Path)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// DialPath is Dial for a link that is taken at another path.
func (d Dialer) DialPath(ctx context.Context, url, path string) (*Conn, error) {
	dialer := websocket.Dialer{
		NetDialTLSContext: d.dialCorkable,
		ReadBufferSize:    readBuffer,
		WriteBufferSize:   writeBuffer,
		WriteBufferPool:   &writeBuffers,
	}
	target := "wss://" + strings.TrimPrefix(url, "https://") + path
	socket, response, err := dialer.DialContext(ctx, target, http.Header{"User-Agent": {""}})
	if response != nil {
		response.Body.Close()
	}
	switch {
	case err != nil && response != nil:
		return nil, fmt.Errorf("%s answered %q", url, response.Status)
	case err != nil:
		return nil, err
	}
	return newConn(socket)
}

func (d Dialer) dialCorkable(ctx context.Context, network, address string) (net.Conn, error) {
	secure, err := d.dialInTime(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &corkable{Conn: secure}, nil
}

// DialTLS opens a TLS connection to a peer that has yet to prove itself, by signing the connection's Binding.
// It has DialTimeout to be answered, and as long again for the handshake.
func (d Dialer) DialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.dialInTime(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if err := conn.SetDeadline(time.Time{}); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// dialInTime is DialTLS for a link. The handshakes have their whole time however late the answer came, or a phone that
// found a new server just before giving up would have to start again. Opening the WebSocket lifts the deadline.
func (d Dialer) dialInTime(ctx context.Context, network, address string) (net.Conn, error) {
	knocking, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	raw, err := d.knock(knocking, network, address)
	if err != nil {
		return nil, err
	}
	transport.Answered(ctx)
	if err := raw.SetDeadline(time.Now().Add(DialTimeout)); err != nil {
		raw.Close()
		return nil, err
	}
	return startTLS(ctx, raw)
}

func startTLS(ctx context.Context, raw net.Conn) (net.Conn, error) {
	secure := tls.Client(&corkable{Conn: raw}, &tls.Config{
		InsecureSkipVerify:          true, // a certificate's dates would let a wrong clock lock phones out
		ServerName:                  kit.PhoneName,
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	})
	if err := secure.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return secure, nil
}

// knock connects, starting another attempt every knockEvery until one is answered, with a yes or a no.
func (d Dialer) knock(ctx context.Context, network, address string) (net.Conn, error) {
	if d.Once {
		return d.connect(ctx, network, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer)
	for {
		go d.knockOnce(ctx, network, address, answers)
		select {
		case a := <-answers:
			return a.conn, a.err
		case <-ctx.Done():
			return nil, fmt.Errorf("no answer from %s: %w", address, ctx.Err())
		case <-time.After(transport.Pace(ctx, knockEvery)):
		}
	}
}

func (d Dialer) connect(ctx context.Context, network, address string) (net.Conn, error) {
	if d.Connect != nil {
		return d.Connect(ctx, network, address)
	}
	return (&net.Dialer{Control: lan.Control}).DialContext(ctx, network, address)
}

type answer struct {
	conn net.Conn
	err  error
}

func (d Dialer) knockOnce(ctx context.Context, network, address string, answers chan<- answer) {
	attempt, cancel := context.WithTimeout(ctx, knockTimeout)
	defer cancel()
	began := time.Now()
	conn, err := d.connect(attempt, network, address)
	if err != nil && time.Since(began) >= knockTimeout {
		return
	}
	select {
	case answers <- answer{conn, err}:
	case <-ctx.Done():
		if err == nil {
			conn.Close()
		}
	}
}
