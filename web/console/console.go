// Package console serves the operator's pages from inside the binary. They hold no data: all of that comes from the API.
package console

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"net/http"
	"path"
	"regexp"
)

// Path is where the console is served.
const Path = "/console/"

//go:embed *.html *.css *.js screens
var files embed.FS

// policy allows no inline script but the page's one, which has to work when no other file has loaded.
func policy() string {
	page, _ := files.ReadFile("index.html") // it is part of the binary
	sum := sha256.Sum256(regexp.MustCompile(`(?s)<script>(.*?)</script>`).FindSubmatch(page)[1])
	return "default-src 'self'; script-src 'self' 'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'; " +
		"img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
}

// Handler serves Path. The pages also need web.Common.
func Handler() http.Handler {
	serve := http.StripPrefix(Path, http.FileServerFS(files))
	policy := policy()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cache-Control", "no-store")
		if path.Ext(r.URL.Path) == ".js" {
			w.Header().Set("Content-Type", "text/javascript; charset=utf-8") // Windows may call it plain text
		}
		serve.ServeHTTP(w, r)
	})
}
