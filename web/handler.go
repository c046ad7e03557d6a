package web

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/time/rate"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/app/about"
	"lifeboat/internal/storage/kit"
)

// NotBuilt is what a binary made without the phone app says in its place.
const NotBuilt = "this binary was built without the phone app. To add it, run this in the source folder:\n\n" +
	"    go generate ./web/... && go build ./cmd/lifeboat"

// updateFlag is in the query of a phone that already has a working app.
const updateFlag = "update"

// policy lets the app reach a spare or a replacement at another address, which must then prove itself to the engine.
const policy = "default-src 'self'; connect-src 'self' wss: https:; script-src 'self' 'wasm-unsafe-eval'; " +
	"img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Config is what the app is served with.
type Config struct {
	// Server gives the server's identity, which has no secret while its disk is locked.
	Server  func() trust.Server
	Version string // the program's
	// Rebuilding holds back the updates that phones can do without, for as long as it says so.
	Rebuilding func(context.Context) bool
}

// An App serves the phone app, and paces it so that it never crowds out records.
type App struct {
	release    *release
	server     func() trust.Server
	about      func() ([]byte, error) // the server's signed statement of its site and this release
	rebuilding func(context.Context) bool
	installs   *queue
	androids   *queue // it has turns of its own, since its file is larger, and shares the pace of installs
	updates    *queue // nobody waits in it: a phone keeps the app that it has, and asks again later
}

// NewApp serves the embedded app.
func NewApp(cfg Config) *App { return newApp(embedded, cfg) }

func newApp(folder fs.FS, cfg Config) *App {
	r, err := readRelease(folder, cfg.Version)
	if err != nil {
		panic(err) // the files are part of the binary
	}
	signed := sync.OnceValues(func() ([]byte, error) {
		name := cfg.Server().SiteName
		return about.Sign(about.Statement{Site: name, Practice: kit.IsPractice(name), Release: r.Release}, cfg.Server())
	})
	pace := rate.NewLimiter(installPace, chunk)
	return &App{
		release:    r,
		server:     cfg.Server,
		about:      signed,
		rebuilding: cfg.Rebuilding,
		installs:   newQueue(installsAtOnce, pace, longestQueue),
		androids:   newQueue(installsAtOnce, pace, longestQueue),
		updates:    newQueue(1, rate.NewLimiter(updatePace, chunk), 0),
	}
}

// Built reports whether the binary has the app in it.
func Built() bool {
	_, err := fs.Stat(embedded, moduleHashFile)
	return err == nil
}

func (a *App) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Nothing here is secret, and a phone that was installed from another address must be able to fetch it all.
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "Content-Security-Policy, X-Content-Type-Options")
	f, found := a.release.files[r.URL.Path]
	switch version := r.URL.Query().Get("v"); {
	case r.URL.Path == about.Path:
		a.sendAbout(w, r)
	case r.URL.Path == "/"+APKName:
		a.sendAndroid(w, r)
	case !found:
		http.NotFound(w, r)
	case !a.release.built():
		http.Error(w, NotBuilt, http.StatusNotImplemented)
	case version != "" && version != a.release.Version:
		http.Error(w, "This server has another version of the app.", http.StatusConflict)
	case r.URL.Path != modulePath:
		gzhttp.GzipHandler(f).ServeHTTP(w, r)
	case !r.URL.Query().Has(updateFlag):
		a.installs.send(w, r, f)
	case a.rebuilding(r.Context()):
		later(w, "The update waits until the rebuild is over.")
	default:
		a.updates.send(w, r, f)
	}
}

// sendAbout lets a browser keep the statement, since every phone asks for it every few minutes.
func (a *App) sendAbout(w http.ResponseWriter, r *http.Request) {
	if a.server().Secret == nil {
		later(w, "This server is waiting for the key to its disk.")
		return
	}
	statement, err := a.about()
	if err != nil {
		panic(err) // it is only strings and numbers
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("ETag", fmt.Sprintf(`"%.12x"`, sha256.Sum256(statement)))
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(statement))
}

func (f file) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	describe(w, f)
	_, _ = w.Write(f.data) // a phone that has gone will ask again
}

func describe(w http.ResponseWriter, f file) {
	w.Header().Set("Content-Type", f.contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(f.data)))
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store") // the service worker is the only cache
}
