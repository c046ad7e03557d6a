package serverhost

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"testing"
	"time"

	"lifeboat/internal/host/link"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

// applesRule is that of https://support.apple.com/103769, for a leaf under an authority that the user has installed.
func applesRule(state tls.ConnectionState) error {
	leaf := state.PeerCertificates[0]
	if leaf.NotBefore.After(time.Date(2019, 7, 1, 0, 0, 0, 0, time.UTC)) && leaf.NotAfter.Sub(leaf.NotBefore) > 825*24*time.Hour {
		return errors.New("the certificate is not standards compliant")
	}
	return nil
}

// withWrongClocks runs a server, and a client that applies Apple's rule, for each way in which their clocks may be far apart.
func withWrongClocks(t *testing.T, try func(name string, s testServer, safari *http.Client)) {
	const month = 30 * 24 * time.Hour
	for name, c := range map[string]struct{ server, browser time.Duration }{
		"15 months fast":        {server: 15 * month},
		"behind at an old site": {browser: 30 * month},
	} {
		dir := t.TempDir()
		check(folder.Init(dir, must(kit.New("Test", nil, time.Now(), rand.Reader))))
		system := clock.System()
		s := run(t, Config{Dir: dir, Clock: func() clock.Now {
			now := system()
			now.Wall += c.server.Milliseconds()
			return now
		}})
		trust := &tls.Config{RootCAs: x509.NewCertPool(), VerifyConnection: applesRule, Time: func() time.Time { return time.Now().Add(c.browser) }}
		trust.RootCAs.AppendCertsFromPEM(s.folder.Identity.AuthorityPEM())
		safari := http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
		try(name, s, &safari)
	}
}

func TestSafariTrustsAServerWhoseClockIsFarWrong(t *testing.T) {
	t.Parallel()
	withWrongClocks(t, func(name string, s testServer, safari *http.Client) {
		inARow := 0
		eventually(t, "Safari keeps trusting a server that is "+name, func() bool {
			answer, err := safari.Get(s.URL())
			if err != nil {
				inARow = 0
				return false
			}
			answer.Body.Close()
			inARow++
			return inARow == 20
		})
	})
}

// A server counts a failed handshake after its client has gone. So that each try can wait for that, this serves its leaves itself.
func TestSafariFailsSixTimesAndNeverAgain(t *testing.T) {
	t.Parallel()
	withWrongClocks(t, func(name string, s testServer, safari *http.Client) {
		leaves, noted := must(s.leaves()), make(chan struct{}, 1)
		web := &http.Server{
			Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
			ConnState: link.WatchHandshakes(func(client net.Addr, completed bool) {
				leaves.NoteHandshake(client, completed)
				noted <- struct{}{}
			}, leaves.NoteClosed),
		}
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go web.Serve(link.Secure(listener, link.ServerTLS(leaves.GetCertificate))) //nolint:errcheck // it ends only when it is closed
		defer web.Close()
		for try := 1; try <= 26; try++ {
			answer, err := safari.Get("https://" + listener.Addr().String())
			if err == nil {
				answer.Body.Close()
			}
			if (err == nil) != (try > 6) {
				t.Fatalf("try %d at a server that is %s gave %v", try, name, err)
			}
			<-noted
		}
	})
}
