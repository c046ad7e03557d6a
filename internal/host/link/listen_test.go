package link

import (
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/storage/kit"
)

func TestAnAddressTypedWithoutHTTPSLeadsThere(t *testing.T) {
	id := must(must(kit.New("Test", nil, time.Now(), rand.Reader)).NewIdentity(rand.Reader))
	listener := Secure(must(net.Listen("tcp", "127.0.0.1:0")), ServerTLS(must(id.Leaves(nil, time.Now)).GetCertificate))
	web := http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request was served in clear") })}
	go web.Serve(listener) //nolint:errcheck // it ends only when it is closed
	defer web.Close()
	page := listener.Addr().String() + "/console/?a=1"
	for _, c := range []struct {
		method, token, location string
		status                  int
	}{
		{http.MethodGet, "", "https://" + page, http.StatusFound},
		{http.MethodGet, "Bearer secret", "", http.StatusBadRequest},
		{http.MethodPost, "", "", http.StatusBadRequest},
	} {
		r := must(http.NewRequestWithContext(t.Context(), c.method, "http://"+page, nil))
		r.Header.Set("Authorization", c.token)
		answer, err := new(http.Transport).RoundTrip(r)
		if err != nil {
			t.Fatal(err)
		}
		text := string(must(io.ReadAll(answer.Body)))
		answer.Body.Close()
		if answer.StatusCode != c.status || answer.Header.Get("Location") != c.location || !strings.Contains(text, "https://"+page) {
			t.Errorf("%+v: %s to %q: %s", c, answer.Status, answer.Header.Get("Location"), text)
		}
	}
}
