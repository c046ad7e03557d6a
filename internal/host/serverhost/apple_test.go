package serverhost

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"testing"
	"time"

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

func TestSafariTrustsAServerWhoseClockIsFarWrong(t *testing.T) {
	t.Parallel()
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
	}
}
