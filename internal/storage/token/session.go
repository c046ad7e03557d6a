package token

import (
	"net/http"
	"strings"
	"time"
)

// KitSession is the name of the tokens that are issued to a browser that has shown the kit.
const KitSession = "console"

const (
	cookieName = "__Host-lifeboat"
	cookieLife = 7 * 24 * time.Hour
)

// Presented gives the secret that a request carries, as a bearer token or in the console's cookie.
func Presented(r *http.Request) string {
	if scheme, secret, ok := strings.Cut(r.Header.Get("Authorization"), " "); ok && strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(secret)
	}
	if cookie, err := r.Cookie(cookieName); err == nil {
		return cookie.Value
	}
	return ""
}

// Remember has the browser present a secret from now on, out of the reach of scripts. An empty one signs it out.
func Remember(w http.ResponseWriter, secret string) {
	life := int(cookieLife.Seconds())
	if secret == "" {
		life = -1
	}
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: secret, Path: "/", MaxAge: life, Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode,
	})
}
