package api

import (
	"net/http"
	"testing"

	"lifeboat/internal/core/server"
)

func TestARequestThatNoRouteTakesIsRefusedInJSON(t *testing.T) {
	s := newSite(t, 0, server.Config{})
	s.expect(request{path: "/api/v1/chart/patient/P"}, http.StatusNotFound, fields{"error": "/api/v1/chart/patient/P"})
	s.expect(request{path: "/api/v1/charts/patient"}, http.StatusBadRequest, fields{"error": "charts/TYPE/KEY"})
	w := s.expect(request{path: "/api/v1/writes"}, http.StatusMethodNotAllowed, fields{"error": "takes POST"})
	if allowed := w.Header().Get("Allow"); allowed != http.MethodPost {
		t.Errorf("Allow is %q", allowed)
	}
	elsewhere := request{path: "/api/v1/writes", body: "{}", header: http.Header{"Sec-Fetch-Site": {"cross-site"}}}
	s.expect(elsewhere, http.StatusForbidden, fields{"error": "another site"})
}
