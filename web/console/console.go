// Package console serves the operator's pages from inside the binary. They hold no data: all of that comes from the API.
package console

import (
	"embed"
	"net/http"
	"path"
)

// Path is where the console is served.
const Path = "/console/"

//go:embed *.html *.css *.js screens
var files embed.FS

const policy = "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves Path. The pages also need web.Common.
func Handler() http.Handler {
	serve := http.StripPrefix(Path, http.FileServerFS(files))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cache-Control", "no-store")
		if path.Ext(r.URL.Path) == ".js" {
			w.Header().Set("Content-Type", "text/javascript; charset=utf-8") // Windows may call it plain text
		}
		serve.ServeHTTP(w, r)
	})
}
