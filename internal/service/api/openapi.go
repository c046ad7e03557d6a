package api

import (
	_ "embed"
	"net/http"

	"lifeboat/internal/service/api/reply"
)

// description is the API in OpenAPI. Tests hold every route, and every answer that they get, to it.
//
//go:embed openapi.yaml
var description []byte

func describe(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(description) // there is nobody left to tell
	return nil
}

// A router remembers its patterns, which a ServeMux will not tell, so that they can be compared with the description.
type router struct {
	mux      *http.ServeMux
	patterns []string
}

func (r *router) Handle(pattern string, handler http.Handler) {
	r.patterns = append(r.patterns, pattern)
	r.mux.Handle(pattern, reply.WithKnownEnd(handler))
}
