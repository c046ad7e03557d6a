package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"strings"
	"testing"

	"lifeboat/internal/storage/folder"
)

// client trusts the server's authority.
func (s *server) client() *http.Client {
	identity, err := folder.LoadIdentity(s.dir)
	check(s.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(identity.AuthorityPEM())
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

// answer is the status of a request to the API with a token.
func (s *server) answer(secret string) int {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.url+"/api/v1/status", nil)
	check(s.t, err)
	request.Header.Set("Authorization", "Bearer "+secret)
	response, err := s.client().Do(request)
	check(s.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestTokensAndTheirRevocationsTravelWithTheSite(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	write("safe", 1, s.enrol(first, "ana", "bo", "cy")...)
	issue := func(name string) string {
		return strings.TrimSpace(run(t, "token", "--data", first.dir, "--name", name))
	}
	lab, leaked := issue("lab"), issue("leaked")
	first.kill()
	s.copyFolder("first", "old")

	second := s.blank("second", first.address())
	second.await("whole", 3)
	if got := second.answer(lab); got != http.StatusOK {
		t.Fatalf("a replacement answers a token of the site with %d", got)
	}
	run(t, "token", "--data", second.dir, "--revoke", "leaked")
	second.destroy()

	old := s.serve("old", first.address())
	old.await("whole", 3)
	if good, bad := old.answer(lab), old.answer(leaked); good != http.StatusOK || bad != http.StatusUnauthorized {
		t.Errorf("an old disk answers a good token with %d, and a revoked one with %d", good, bad)
	}
	if listed := run(t, "token", "--data", old.dir, "--list"); listed != "lab\twrite\n" {
		t.Errorf("it lists %q", listed)
	}
}

func TestARevocationWithNoPhoneAwakeIsCalledPending(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	phones := s.enrol(first, "ana", "bo", "cy", "stolen")
	write("safe", 1, phones...)
	for _, p := range phones {
		p.kill()
	}
	for _, args := range [][]string{{"revoke", "phone", "stolen"}, {"status"}} {
		if said := run(t, append(args, "--data", first.dir)...); !strings.Contains(said, "pending") {
			t.Errorf("%s says %q", args[0], said)
		}
	}
	for _, p := range phones[:3] {
		s.runPhone(p.name)
	}
	eventually(t, "the revocation is safe", func() bool { return !strings.Contains(run(t, "status", "--data", first.dir), "pending") })
}

func TestOnlyTheFirstServersOwnFolderVouchesForASiteWithNoRecord(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	first.await("whole", 0)
	first.kill()
	s.copyFolder("first", "copy")
	s.serve("first", anyPort).await("whole", 0)
	copied := s.serve("copy", anyPort)
	copied.await("caught-up", 0)
	run(t, "confirm-roster", "--data", copied.dir)
	copied.await("whole", 0)
}
