package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/token"
)

// A stalledLink is a connection whose sender has stopped. A read of it ends only by a deadline, and that comes at once.
type stalledLink struct {
	*httptest.ResponseRecorder
	deadlines int  // how many have been set since it stalled
	limited   bool // whether it has one
	endless   bool // whether it was read with none
	stalled   bool
}

func (l *stalledLink) SetReadDeadline(at time.Time) error {
	if l.limited = !at.IsZero(); l.stalled {
		l.deadlines++
	}
	return nil
}

func (l *stalledLink) Read([]byte) (int, error) {
	l.stalled, l.endless = true, l.endless || !l.limited
	return 0, os.ErrDeadlineExceeded
}

func TestABodyThatStallsIsCutOffAndAskedForAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	for _, route := range []string{"writes", "carers", "handovers", "piece-checks", "archive-checks"} {
		link := &stalledLink{ResponseRecorder: httptest.NewRecorder()}
		r := httptest.NewRequest(http.MethodPost, v1+route, io.MultiReader(strings.NewReader(`{"type":`), link))
		r.ContentLength = 100
		r.Header.Set("Authorization", "Bearer "+s.secrets[token.Operator])
		r.Header.Set("Idempotency-Key", "stalled")
		s.mux.ServeHTTP(link, r)
		if link.Code != http.StatusServiceUnavailable || !strings.Contains(link.Body.String(), "did not all arrive") {
			t.Errorf("%s: %d %s", route, link.Code, link.Body)
		}
		if link.endless || link.deadlines > 0 {
			t.Errorf("%s: waited for ever: %v; waited again %d times", route, link.endless, link.deadlines)
		}
	}
}
