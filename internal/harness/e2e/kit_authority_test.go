package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"testing"
)

// authority fetches /ca.crt as a client that trusts only the given certificate.
func (s *server) authority(trusted []byte) ([]byte, error) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(trusted)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	response, err := client.Get(s.url + "/ca.crt")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func TestTheNewKitsCertificateIsGivenOnlyOnceTheChangeIsFinished(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	oldKit, old := site.kit, site.identityOf("first").AuthorityPEM()
	change := site.agreeToDraft(first, phones...)
	first = change.leaveUnfinished("first", first, change.issueKit(first))
	write("safe", 1, phones...)
	if given, err := first.authority(old); err != nil || !bytes.Equal(given, old) {
		t.Errorf("a browser that joined now could not reach a replacement of the kit in force: %v", err)
	}

	site.kit = site.path("new")
	run(t, "kit", "change", "--data", first.dir, "--new-kit", site.kit)
	renewed, err := first.authority(old)
	check(t, err)
	_, err = site.blank("second", anyPort).authority(renewed)
	check(t, err)
	if _, err := site.serve("thiefs", anyPort, "--kit", oldKit).authority(renewed); err == nil {
		t.Error("the new certificate admits a server of the old kit")
	}
}
