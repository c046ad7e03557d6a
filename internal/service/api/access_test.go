package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/token"
)

func (s *site) accessLog(query string) (answer audit.Answer) {
	w := s.expect(request{path: v1 + "access?" + query, role: token.Operator}, http.StatusOK, nil)
	check(json.Unmarshal(w.Body.Bytes(), &answer))
	return answer
}

func TestEachExportIsLoggedThoughTheyShareASecond(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	for range 10 {
		s.expect(request{path: v1 + "export?partial=true"}, http.StatusOK, nil)
	}
	if got := s.accessLog("key=P-1"); len(got.Entries) != 10 || len(got.Cuts)+got.Missing > 0 {
		t.Errorf("the log is %+v", got)
	}
	if got := s.accessLog("key=P-1&limit=3"); len(got.Entries) != 3 || !got.More {
		t.Errorf("its newest three are %+v", got)
	}
}

func TestASignInByTokenEndsWithItsWeekOrItsToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0, server.Config{})
	files, secret := s.api.tokens, must(s.api.tokens.Issue("Omar", token.Operator))
	signIn := func() (request, token.Token) {
		w := s.expect(request{path: v1 + "session", body: `{"token":"` + secret + `"}`, role: nobody}, http.StatusNoContent, nil)
		cookie := must(http.ParseSetCookie(w.Header().Get("Set-Cookie")))
		session := request{path: v1 + "session", header: http.Header{"Cookie": {cookie.Name + "=" + cookie.Value}}, role: nobody}
		s.expect(session, http.StatusOK, fields{"name": "Omar"})
		return session, must(files.Check(cookie.Value))
	}
	session, file := signIn()
	check(control.ShareTokens(t.Context(), s.api.host, files))
	file.Made = file.Made.AddDate(0, 0, -8)
	check(files.Put(file))
	s.expect(session, http.StatusUnauthorized, nil)

	session, _ = signIn()
	session.method = http.MethodDelete
	s.expect(session, http.StatusNoContent, nil)
	check(control.ShareTokens(t.Context(), s.api.host, files))
	if log := fmt.Sprint(s.accessLog("")); strings.Contains(log, "revocation") {
		t.Errorf("signing out is logged as a revocation: %s", log)
	}

	session, _ = signIn()
	check(files.Put(token.Token{Name: "Omar", Hash: token.HashOf(secret), Revoked: true}))
	s.expect(session, http.StatusUnauthorized, nil)
}
