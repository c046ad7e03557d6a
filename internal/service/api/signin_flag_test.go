package api

import (
	"fmt"
	"net/http"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/token"
)

func TestTheRosterNamesABrowserThatWrites(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	from := func(secret string) http.Header { return http.Header{"Authorization": {"Bearer " + secret}} }
	writer, lister := must(s.api.tokens.SignIn(0)), must(s.api.tokens.SignIn(0))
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
