package token

import (
	"cmp"
	"net/http"
	"os"
	"strings"
	"time"

	"lifeboat/internal/model/names"
	"lifeboat/internal/storage/durable"
)

// KitSession is the name of the tokens that are issued to a browser that has shown the kit.
const KitSession = "console"

const (
	cookieName = "__Host-lifeboat"
	signInLife = 7 * 24 * time.Hour
	// clockSlack is how far the clock may be set back before a sign-in's age can no longer be told.
	clockSlack = time.Hour
)

// NoRoster stands for the number of sign-outs at a blank server, which cannot know it.
const NoRoster = -1

// SignIn makes the token of a browser that has shown the kit, on a server that knows of so many sign-outs of every console.
// It is told how many changes led to that kit.
func (s Store) SignIn(signOuts, kitChanges int) (secret string, err error) {
	return s.issue(Token{Name: KitSession, Role: Operator, SignIn: true, SignOuts: signOuts, KitChanges: kitChanges})
}

// SignInWith makes the token of a browser that has shown another, so that the browser need not keep that one.
func (s Store) SignInWith(shown Hash, name string) (secret string, err error) {
	return s.issue(Token{Name: name, Role: Operator, SignIn: true, Shown: &shown})
}

// Behind names the token whose rights a secret has. That is its own, unless it is a sign-in with a token and has not ended.
func (s Store) Behind(secret string) Hash {
	if file, err := s.Check(secret); err == nil && file.Shown != nil && !file.Lapsed() {
		return *file.Shown
	}
	return HashOf(secret)
}

// SignOutAll stores the request that every sign-in or token of a name should end, though only another folder may have it.
func (s Store) SignOutAll(name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	secret, err := s.issue(Token{Name: name, Role: Operator, Revoked: true, WholeName: true})
	if err != nil {
		return err
	}
	request, path := HashOf(secret), s.latestSignOutPath(name)
	return cmp.Or(durable.WriteFile(path, request[:]), durable.HandOver(path))
}

// LatestSignOut is the last such request for a name. Until the roster has that, it does not show which tokens have ended.
func (s Store) LatestSignOut(name string) (request Token, made bool) {
	stored, _ := os.ReadFile(s.latestSignOutPath(name)) // the request itself is found within a second of a term's opening
	if len(stored) != len(request.Hash) {
		return request, false
	}
	request, _ = read(s.path(Hash(stored), revokedExt)) // one whose file is damaged has no time, and so spares nothing
	request.Hash = Hash(stored)
	return request, true
}

func (s Store) latestSignOutPath(name string) string {
	return s.path(HashOf(names.Plain(name)), signOutExt)
}

// Lapsed reports whether a sign-in's week is over.
func (t Token) Lapsed() bool {
	age := time.Since(t.Made)
	return t.SignIn && (age > signInLife || age < -clockSlack)
}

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
	life := int(signInLife.Seconds())
	if secret == "" {
		life = -1
	}
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: secret, Path: "/", MaxAge: life, Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode,
	})
}
