package native

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/service/app/about"
	"lifeboat/internal/service/referral"
	"lifeboat/web"
)

const (
	// largestCall leaves room for the largest referral, in base 64.
	largestCall     = referral.MostBytes/3*4 + 1<<20
	largestSettings = 1 << 20
	largestAnswer   = 1 << 20 // of a server
	serverPatience  = 15 * time.Second
)

// ServeScreens serves the screens and their calls until stop is called. It returns the address to open, with its secret.
func (p *Phone) ServeScreens(listener net.Listener) (address string, stop func() error) {
	gate := newGate(listener.Addr().String())
	routes := http.NewServeMux()
	routes.Handle("GET /", gate.forFiles(web.Native()))
	routes.Handle("GET /device", gate.forCalls(answer(0, p.describe)))
	routes.Handle("PATCH /settings", gate.forCalls(answer(largestSettings, func(_ *http.Request, changes []byte) ([]byte, error) {
		return []byte("null"), p.changeSettings(changes)
	})))
	routes.Handle("POST /engine/{store}/{method}", gate.forCalls(answer(largestCall, p.call)))
	routes.Handle("DELETE /engine/{store}", gate.forCalls(answer(0, p.eraseForScreen)))
	for _, path := range []string{about.Path, "/healthz"} {
		routes.Handle("GET /server"+path, gate.forCalls(relay(path)))
	}
	server := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go server.Serve(listener) //nolint:errcheck // it ends only when it is closed
	return gate.address(), server.Close
}

// answer turns a function of a request's body into a handler that gives JSON, or the reason as text.
func answer(largest int64, f func(r *http.Request, body []byte) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, largest))
		if err == nil {
			body, err = f(r, body)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(body) // the screen has gone
	}
}

// describe gives what the screens must know before their first call.
func (p *Phone) describe(*http.Request, []byte) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return json.Marshal(map[string]any{"version": p.cfg.Version, "protocol": wire.Version, "settings": p.settings.values})
}

func (p *Phone) call(r *http.Request, argument []byte) ([]byte, error) {
	s, err := p.siteNamed(r.PathValue("store"))
	if err != nil {
		return nil, err
	}
	return s.call(r.PathValue("method"), argument)
}

func (p *Phone) eraseForScreen(r *http.Request, _ []byte) ([]byte, error) {
	s, err := p.siteNamed(r.PathValue("store"))
	if err != nil {
		return nil, err
	}
	return []byte("null"), p.erase(s)
}

// relay fetches one of a server's two public pages for a screen, whose web view does not trust the site's certificate.
// Nor is the certificate checked here: the engine checks the signature on a server's statement.
func relay(path string) http.HandlerFunc {
	transport := &http.Transport{DialTLSContext: link.Dialer{}.DialTLS, DisableKeepAlives: true}
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), serverPatience)
		defer cancel()
		server, badAddress := link.CleanURL(r.URL.Query().Get("at"))
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server+path, nil)
		if err := errors.Join(badAddress, err); err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer response.Body.Close()
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.WriteHeader(response.StatusCode)
		_, _ = io.Copy(w, io.LimitReader(response.Body, largestAnswer)) // a statement that is cut short fails its check
	}
}
