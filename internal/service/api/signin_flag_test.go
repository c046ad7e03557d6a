package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/storage/token"
)

func TestTheRosterNamesABrowserThatWrites(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	from := func(secret string) http.Header { return http.Header{"Authorization": {"Bearer " + secret}} }
	writer, lister := must(s.api.tokens.SignIn(0, 0)), must(s.api.tokens.SignIn(0, 0))
	for i, secret := range []string{writer, writer, s.secrets[token.Write]} {
		s.expect(request{path: v1 + "writes", role: nobody, header: from(secret), key: fmt.Sprint(i), body: line("P-1", "note", `{"text":"a"}`)}, http.StatusCreated, nil)
	}
	s.expect(request{path: v1 + "patient-lists", role: nobody, header: from(lister), body: "Wristband,Name\nP-9,Omar\n"}, http.StatusOK, nil)
	check(s.api.do(t.Context(), func(core *server.Server) {
		named := core.Roster().SignIns()
		if len(named) != 2 || named[0].Hash != token.HashOf(writer) || named[1].Hash != token.HashOf(lister) || named[0].Name != token.KitSession {
			t.Errorf("it names %+v", named)
		}
	}))
}

func TestTheRosterHoldsASignInToTheSignOutsThatEndIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		signOuts int
		ago      time.Duration
		answer   int
	}{
		"an older sign-out":                {token.NoRoster, time.Hour, http.StatusOK},
		"a younger one":                    {token.NoRoster, -time.Second, http.StatusUnauthorized},
		"one that the roster did not have": {0, time.Hour, http.StatusUnauthorized},
	} {
		s := newSite(t, 3, server.Config{})
		browser := http.Header{"Authorization": {"Bearer " + must(s.api.tokens.SignIn(c.signOuts, 0))}}
		s.expect(request{path: v1 + "writes", role: nobody, header: browser, key: "1", body: line("P-1", "note", `{"text":"a"}`)}, http.StatusCreated, nil)
		check(s.api.do(t.Context(), func(core *server.Server) {
			check(core.RecordSignOut(roster.Token{Hash: token.Hash{1}, Name: token.KitSession, Revoked: true}, c.ago))
			acts := core.Roster().Acts()
			if ended := core.Roster().SignIns()[0].EndedBy(acts[len(acts)-1]); ended != (c.answer != http.StatusOK) {
				t.Errorf("%s has ended it: %v", name, ended)
			}
		}))
		s.expect(request{path: v1 + "status", role: nobody, header: browser}, c.answer, nil)
	}
}
