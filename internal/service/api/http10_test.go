package api

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"lifeboat/internal/core/server"
)

func TestAFileInHTTP10HasItsLengthOrIsRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "register", `{}`))
	s.await(v1+"status", fields{"state": "whole"})
	for _, path := range []string{"export?format=csv", "export?format=jsonl", "export?format=patients", "missing?format=charts"} {
		w := s.expect(request{path: v1 + path, http10: true}, http.StatusOK, nil)
		if length := w.Header().Get("Content-Length"); w.Body.Len() == 0 || length != strconv.Itoa(w.Body.Len()) {
			t.Errorf("%s has %d bytes, and says %q", path, w.Body.Len(), length)
		}
	}
	for range 90 {
		s.write(0, line("P-1", "note", `{"text":"`+strings.Repeat("x", 100_000)+`"}`))
	}
	w := s.expect(request{path: v1 + "export?format=jsonl", http10: true}, http.StatusHTTPVersionNotSupported, nil)
	if !strings.Contains(w.Body.String(), "proxy_http_version 1.1") || w.Header().Get("Content-Disposition") != "" {
		t.Errorf("the refusal is %v %s", w.Header(), w.Body)
	}
	s.expect(request{path: v1 + "charts/patient/P-1", http10: true}, http.StatusOK, nil)
	s.expect(request{path: v1 + "export?format=jsonl"}, http.StatusOK, nil)
}
