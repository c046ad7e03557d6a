package web

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
)

// nativeAdapter has the scripts that take the place of those of the same name in app/, when the engine runs outside the browser.
//
//go:embed native/*.js
var nativeAdapter embed.FS

// Native serves the app's screens for an engine that runs outside the browser. It needs no WebAssembly module.
func Native() http.Handler {
	r, err := readRelease(embedded, "")
	if err != nil {
		panic(err) // the files are part of the binary
	}
	for _, unused := range []string{modulePath, serviceWorkerPath, earlierWorkerPath} {
		delete(r.files, unused)
	}
	names, _ := fs.Glob(nativeAdapter, "native/*.js") // the pattern is well formed
	for _, name := range names {
		script, _ := nativeAdapter.ReadFile(name) // it has just been listed
		r.files["/app/"+path.Base(name)] = file{contentTypes[".js"], script}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if f, found := r.files[request.URL.Path]; found {
			f.ServeHTTP(w, request)
		} else {
			http.NotFound(w, request)
		}
	})
}
