package api

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"lifeboat/internal/core/server"
)

func TestTheLogHasNothingOfWhatARefusalQuotes(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	var log strings.Builder
	s.api.log = slog.New(slog.NewTextHandler(&log, nil))
	s.expect(request{path: v1 + "carer-lists", body: "Amina Yusuf 483920"}, http.StatusBadRequest, fields{"error": "Amina Yusuf 483920"})
	if got := log.String(); strings.Contains(got, "Amina") || !strings.Contains(got, `path=/carer-lists token=operator outcome="Bad Request"`) {
		t.Errorf("the log has %s", got)
	}
}
