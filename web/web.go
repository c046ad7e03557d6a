// Package web serves the phone app from inside the binary. A file's path in this folder is its path on the server.
package web

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"

	"lifeboat/internal/clinic/questionnaire"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/service/app/about"
	"lifeboat/web/languages"
)

//go:generate go run ./build

//go:embed app common
var embedded embed.FS

// Common serves /common/, the scripts and the catalogues that the console shares with the app.
var Common = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	if data, found := languages.Files()[strings.TrimPrefix(r.URL.Path, "/"+cataloguesFolder)]; found {
		file{contentTypeJSON, data}.ServeHTTP(w, r)
		return
	}
	http.FileServerFS(embedded).ServeHTTP(w, r)
})

// cataloguesFolder is where the pages find the files of package languages.
const (
	cataloguesFolder = "common/languages/"
	contentTypeJSON  = "application/json"
)

// shippedFormsFile is where the app finds the forms that come with Lifeboat.
const shippedFormsFile = "app/shipped-forms.json"

// The files that are not served as they are.
const (
	modulePath        = "/app/built/lifeboat.wasm" // kept compressed, with .br after its name
	serviceWorkerPath = "/service-worker.js"       // at the root, so that it may control the root
	// earlierWorkerPath is where apps up to 0.5.0 look for a new worker. Later ones must not: a browser runs whatever it
	// finds there, and the worker of 0.3.0 replaces any release with its own.
	earlierWorkerPath = "/sw.js"
)

// moduleHashFile has the SHA-256 of the module as a browser gets it, once it is decompressed.
const moduleHashFile = "app/built/lifeboat.wasm.sha256"

// moved gives the files whose path on the server is not their path here.
var moved = map[string]string{
	"app/index.html":       "/",
	"app/worker/sw.js":     serviceWorkerPath,
	modulePath[1:] + ".br": modulePath,
}

// contentTypes lists what is served. The system's own table is not used, as on Windows it can be wrong for scripts.
var contentTypes = map[string]string{
	".html":        "text/html; charset=utf-8",
	".js":          "text/javascript; charset=utf-8",
	".css":         "text/css; charset=utf-8",
	".svg":         "image/svg+xml",
	".png":         "image/png",
	".webmanifest": "application/manifest+json",
	".br":          "application/wasm",
}

type file struct {
	contentType string
	data        []byte
}

// A release is the app's files, and the list of them that phones are given.
type release struct {
	about.Release
	files map[string]file
}

// readRelease reads the app's files. The service worker is given their list and their hashes, so its bytes change
// whenever theirs do, which is how a browser learns of an update.
func readRelease(folder fs.FS, name string) (*release, error) {
	r := &release{Release: about.Release{Name: name, Protocol: wire.Version}, files: map[string]file{}}
	hash := sha256.New()
	err := fs.WalkDir(folder, ".", func(name string, _ fs.DirEntry, err error) error {
		contentType, served := contentTypes[path.Ext(name)]
		if err != nil || !served {
			return err
		}
		data, err := fs.ReadFile(folder, name)
		fmt.Fprintf(hash, "%s %d %s", name, len(data), data)
		r.add(name, file{contentType, data})
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(languages.Files())) {
		data := languages.Files()[name]
		fmt.Fprintf(hash, "%s %d %s", name, len(data), data)
		r.add(cataloguesFolder+name, file{contentTypeJSON, data})
	}
	forms, _ := json.Marshal(questionnaire.Shipped()) // they have been read from JSON
	hash.Write(forms)
	r.add(shippedFormsFile, file{contentTypeJSON, forms})
	moduleHash, err := fs.ReadFile(folder, moduleHashFile)
	if err == nil {
		r.Files = slices.Insert(r.Files, 0, about.File{Path: modulePath, Integrity: integrity(moduleHash)})
	} else {
		r.Files = []about.File{} // phones must keep the app that they have
	}
	r.Version = fmt.Sprintf("%.6x", hash.Sum(nil))
	list, err := json.Marshal(r.Release)
	worker := r.files[serviceWorkerPath]
	worker.data = fmt.Appendf(nil, "const release = %s;\n%s", list, worker.data)
	r.files[serviceWorkerPath] = worker
	r.files[earlierWorkerPath] = worker
	return r, err
}

func (r *release) add(name string, f file) {
	served, ok := moved[name]
	if !ok {
		served = "/" + name
	}
	r.files[served] = f
	if served != modulePath && served != serviceWorkerPath {
		sum := sha256.Sum256(f.data)
		r.Files = append(r.Files, about.File{Path: served, Integrity: integrity(sum[:])})
	}
}

func integrity(sum []byte) string { return "sha256-" + base64.StdEncoding.EncodeToString(sum) }

func (r *release) built() bool { return len(r.Files) > 0 }
