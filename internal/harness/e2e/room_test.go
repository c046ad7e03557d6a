package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"lifeboat/internal/storage/folder"
)

func (s *server) metrics(token string) string {
	s.t.Helper()
	identity, err := folder.LoadIdentity(s.dir)
	check(s.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(identity.AuthorityPEM())
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.url+"/metrics", nil)
	check(s.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := client.Do(request)
	check(s.t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	check(s.t, err)
	return string(text)
}

func TestStatusAndMetricsShowHowFullThePhonesAre(t *testing.T) {
	t.Parallel()
	site, s := newSite(t)
	var phones []*phone
	for _, name := range []string{"amal", "bea", "chen"} {
		run(t, "phone", "join", "--data", site.path(name), s.invite(name))
		phones = append(phones, site.runPhone(name, "--budget", "1MB", "--sync", "200ms", "--no-mdns"))
	}
	token := strings.TrimSpace(run(t, "token", "--data", s.dir, "--name", "monitor", "--role", "monitor"))
	used, random := regexp.MustCompile(`room on phones +(\d+)% used`), rand.NewChaCha8([32]byte{1})
	for _, c := range []struct{ scans, least, most int }{{4, 10, 49}, {4, 50, 99}} {
		for range c.scans {
			scan := make([]byte, 50_000)
			_, _ = random.Read(scan)
			phones[0].input(fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"note","body":{"scan":"%x"}}`, scan))
			awaitAll("safe", phones[0])
		}
		var text string
		var percent int
		eventually(t, "status and the metric give one figure", func() bool {
			text = run(t, "status", "--data", s.dir)
			figure := used.FindStringSubmatch(text)
			if figure == nil {
				return false
			}
			percent, _ = strconv.Atoi(figure[1])
			return strings.Contains(s.metrics(token), fmt.Sprintf("\nlifeboat_phones_full_percent %d\n", percent))
		})
		if percent < c.least || percent > c.most || strings.Contains(text, "over half full") != (percent >= 50) {
			t.Errorf("the phones should be %d%% to %d%% full, with a warning from half:\n%s", c.least, c.most, text)
		}
	}
}
