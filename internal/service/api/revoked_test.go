package api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/token"
)

func TestARequestEndsWithItsToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	// serve has a new token's request revoked while it is being handled.
	serve := func(handle func(w http.ResponseWriter, r *http.Request, revocation token.Token) error) (w *httptest.ResponseRecorder, brokenOff bool) {
		secret := must(s.api.tokens.Issue("lab", token.Read))
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", strings.NewReader("a list"))
		r.Header.Set("Authorization", "Bearer "+secret)
		w = httptest.NewRecorder()
		defer func() { brokenOff = recover() != nil }()
		s.api.require(token.Read, none, func(w http.ResponseWriter, r *http.Request) error {
			return handle(w, r, token.Token{Name: "lab", Hash: token.HashOf(secret), Revoked: true})
		}).ServeHTTP(w, r)
		return w, false
	}

	w, brokenOff := serve(func(w http.ResponseWriter, _ *http.Request, revocation token.Token) error {
		must(io.WriteString(w, "before"))
		check(s.api.tokens.Put(revocation))
		_, _ = io.WriteString(w, "after")
		return nil
	})
	if w.Body.String() != "before" || !brokenOff {
		t.Errorf("an export gave %q, and being broken off is %t", w.Body, brokenOff)
	}

	w, _ = serve(func(w http.ResponseWriter, r *http.Request, revocation token.Token) error {
		check(s.api.tokens.Put(revocation))
		_, err := reply.Body(w, r, 100)
		if err == nil {
			t.Error("an upload was taken in")
		}
		return err
	})
	if w.Code != http.StatusUnauthorized {
		t.Errorf("an upload got %d", w.Code)
	}

	w, _ = serve(func(w http.ResponseWriter, r *http.Request, revocation token.Token) error {
		s.eventually(func() string { // as from another server, with no file in this folder
			var err error
			errDo := s.api.do(t.Context(), func(core *server.Server) { err = core.RecordToken(roster.Token{Hash: revocation.Hash, Revoked: true}) })
			if errors.Join(err, errDo) != nil || r.Context().Err() == nil {
				return "the reader is still waiting"
			}
			return ""
		})
		return reply.JSON(w, http.StatusOK, "a change")
	})
	if w.Code != http.StatusUnauthorized || strings.Contains(w.Body.String(), "a change") {
		t.Errorf("a reader of the feed got %d, %q", w.Code, w.Body)
	}
}

func TestANamesRevocationHoldsFromTheMomentThatItIsStored(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	onRoster := func(record func(*server.Server) error) {
		s.eventually(func() string {
			var err error
			if errDo := s.api.do(t.Context(), func(core *server.Server) { err = record(core) }); errors.Join(err, errDo) != nil {
				return "no term is open"
			}
			return ""
		})
	}
	expect := func(secret string, status int) {
		t.Helper()
		s.expect(request{path: v1 + "status", role: nobody, header: http.Header{"Authorization": {"Bearer " + secret}}}, status, nil)
	}
	const earlier = "lb1_of_an_earlier_server"
	onRoster(func(core *server.Server) error {
		return core.RecordToken(roster.Token{Hash: token.HashOf(earlier), Name: "lab", Role: "read"})
	})
	expect(earlier, http.StatusOK)
	check(s.api.tokens.SignOutAll("lab"))
	expect(earlier, http.StatusUnauthorized)
	s.eventually(func() string {
		if err := control.ShareTokens(t.Context(), s.host, s.api.tokens); err != nil {
			return err.Error()
		}
		return ""
	})
	expect(earlier, http.StatusUnauthorized)
	const later = "lb1_later"
	onRoster(func(core *server.Server) error {
		return core.RecordToken(roster.Token{Hash: token.HashOf(later), Name: "lab", Role: "read"})
	})
	expect(later, http.StatusOK)
}

func TestAStoredSignOutStopsOnlyTheTokensThatWereMadeBeforeIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	hash := token.HashOf("lb1_lab")
	s.eventually(func() string {
		var err error
		errDo := s.api.do(t.Context(), func(core *server.Server) {
			if err = server.ErrNotStamping; core.LatestTime() != 0 {
				err = core.RecordToken(roster.Token{Hash: hash, Name: "lab", Role: "read"})
			}
		})
		if errors.Join(err, errDo) != nil {
			return "no term is open, or no clocks agree"
		}
		return ""
	})
	latest := s.host.LatestTime(t.Context())
	check(s.host.WithRoster(t.Context(), func(r *roster.Roster, _ time.Time) {
		for _, c := range []struct {
			stored    time.Time
			latest    int64
			suspended bool
		}{
			{time.Now().Add(-time.Hour), latest, false},
			{time.Now().Add(-time.Hour), 0, true},
			{time.Now(), latest + time.Minute.Milliseconds(), true},
			{time.Now().Add(time.Hour), latest, true},
			{time.Time{}, latest, true},
		} {
			if control.Suspends(token.Token{Name: "lab", Made: c.stored}, hash, r, c.latest) != c.suspended {
				t.Errorf("want %+v", c)
			}
		}
	}))
}
