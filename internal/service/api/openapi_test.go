package api

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/token"
)

var described = sync.OnceValue(func() *openapi3.T {
	doc := must(openapi3.NewLoader().LoadFromData(description))
	check(doc.Validate(context.Background()))
	return doc
})

// operations is the description's, by the pattern of their route.
func operations() map[string]*openapi3.Operation {
	all := map[string]*openapi3.Operation{}
	for path, item := range described().Paths.Map() {
		for method, operation := range item.Operations() {
			all[method+" "+path] = operation
		}
	}
	return all
}

func asDescribed(pattern string) string { return strings.ReplaceAll(pattern, "...}", "}") }

// undescribed says how an answer differs from the description. Every request of every test is put through it.
func (s *site) undescribed(r *http.Request, w *httptest.ResponseRecorder) error {
	path, inAPI := strings.CutPrefix(r.URL.EscapedPath(), prefix)
	if _, isTest := s.t.(*testing.T); !isTest || !inAPI || w.Body == nil {
		return nil
	}
	_, pattern := s.api.routes.mux.Handler(httptest.NewRequest(r.Method, path, nil))
	operation := operations()[asDescribed(pattern)]
	if operation == nil {
		return nil // it is refused as unrouted, or TestEveryRouteIsDescribed fails
	}
	readable := w.Header().Get("Content-Type") == "application/json" && w.Header().Get("Content-Encoding") == "" && w.Body.Len() < 1<<20
	return openapi3filter.ValidateResponse(r.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: r, Route: &routers.Route{Spec: described(), Operation: operation}},
		Status:                 w.Code,
		Header:                 w.Header(),
		Body:                   io.NopCloser(strings.NewReader(w.Body.String())),
		Options:                &openapi3filter.Options{IncludeResponseStatus: true, ExcludeResponseBody: !readable},
	})
}

func TestEveryRouteIsDescribed(t *testing.T) {
	s := newSite(t, 0, server.Config{})
	left := operations()
	for _, pattern := range s.api.routes.patterns {
		if left[asDescribed(pattern)] == nil {
			t.Errorf("%s is served, and is not in openapi.yaml", pattern)
		}
		delete(left, asDescribed(pattern))
	}
	if len(left) > 0 {
		t.Errorf("%q are in openapi.yaml, and are not served", slices.Sorted(maps.Keys(left)))
	}
	s.expect(request{path: "/api/v1/openapi.yaml", role: nobody}, http.StatusOK, fields{"": string(description)})
}

func TestEveryRouteNeedsTheRoleThatIsDescribed(t *testing.T) {
	s := newSite(t, 0, server.Config{})
	roles := []token.Role{nobody, token.Monitor, token.Read, token.Write, token.Operator}
	for pattern, operation := range operations() {
		if operation.Security != nil {
			continue // it needs no token
		}
		role, _ := operation.Extensions["x-role"].(string)
		least := slices.Index(roles, token.Role(role))
		if least < 1 {
			t.Fatalf("%s has no x-role", pattern)
		}
		method, path, _ := strings.Cut(strings.NewReplacer("{", "", "}", "").Replace(pattern), " ")
		for _, role := range roles[least-1 : least+1] {
			w := s.do(request{method: method, path: prefix + path, role: role})
			refused := w.Code == http.StatusUnauthorized || w.Code == http.StatusForbidden
			if refused == (role == roles[least]) {
				t.Errorf("%s answers %d to %s, and is described as for %s", pattern, w.Code, role, roles[least])
			}
		}
	}
}

func TestAnAnswerThatIsNotAsDescribedIsNoticed(t *testing.T) {
	s := newSite(t, 0, server.Config{})
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", "application/json")
	must(w.WriteString(`{"standing":{"state":"whole","missing":0},"partial":false,"patients":"none"}`))
	if s.undescribed(httptest.NewRequest(http.MethodGet, "/api/v1/board", nil), w) == nil {
		t.Error("a board whose patients are not a list was accepted")
	}
}
