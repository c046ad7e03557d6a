package api

import (
	"net/http"
	"strings"

	"lifeboat/internal/service/api/reply"
)

// anyPath is the pattern that takes what no other does.
const anyPath = "/"

// unrouted refuses a request that none of the routes takes. Left to itself, net/http would answer in plain text.
func unrouted(routes *http.ServeMux) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var allowed []string
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodDelete} {
			if _, pattern := routes.Handler(&http.Request{Method: method, URL: r.URL}); pattern != anyPath {
				allowed = append(allowed, method)
			}
		}
		path := prefix + r.URL.Path
		methods := strings.Join(allowed, ", ")
		if methods == "" {
			return reply.Errorf(http.StatusNotFound, "the API has nothing at %s", path)
		}
		w.Header().Set("Allow", methods)
		return reply.Errorf(http.StatusMethodNotAllowed, "%s takes %s, not %s", path, methods, r.Method)
	}
}

// sameOrigin refuses changes that another site's page asks for, since a browser would add the operator's cookie.
func sameOrigin(next http.Handler) http.Handler {
	guard := http.NewCrossOriginProtection()
	guard.SetDenyHandler(reply.Handler(func(http.ResponseWriter, *http.Request) error {
		return reply.Errorf(http.StatusForbidden, "a page of another site may not make this request")
	}))
	return guard.Handler(next)
}
