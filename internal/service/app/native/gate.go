package native

import (
	"crypto/rand"
	"crypto/subtle"
	"net"
	"net/http"
)

// A gate keeps the device's other programs, and the pages that they show, away from the loopback address.
//
// A browser sends a cookie to every port of 127.0.0.1, so another program could be sent this one's. The cookie therefore
// opens only the app's files. A call needs the secret itself, in a header that no other page can add.
type gate struct {
	host           string
	secret, ticket string // the ticket is the cookie's value
}

func newGate(host string) gate { return gate{host: host, secret: rand.Text(), ticket: rand.Text()} }

func (g gate) address() string { return "http://" + g.host + "/?secret=" + g.secret }

// cookieName has the port in it, so that two apps on one laptop do not replace each other's.
func (g gate) cookieName() string {
	_, port, _ := net.SplitHostPort(g.host)
	return "lifeboat-" + port
}

func (g gate) forFiles(next http.Handler) http.Handler {
	return guard(next, func(w http.ResponseWriter, r *http.Request) bool {
		if equal(r.URL.Query().Get("secret"), g.secret) {
			http.SetCookie(w, &http.Cookie{Name: g.cookieName(), Value: g.ticket, Path: "/", HttpOnly: true, SameSite: http.SameSiteStrictMode})
			return true
		}
		cookie, err := r.Cookie(g.cookieName())
		return err == nil && equal(cookie.Value, g.ticket)
	})
}

func (g gate) forCalls(next http.Handler) http.Handler {
	return guard(next, func(_ http.ResponseWriter, r *http.Request) bool {
		return equal(r.Header.Get("Authorization"), "Bearer "+g.secret)
	})
}

func guard(next http.Handler, admit func(http.ResponseWriter, *http.Request) bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if !admit(w, r) {
			http.Error(w, "Open the whole address that `lifeboat phone app` printed. It is new at each start.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	}
}

func equal(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
