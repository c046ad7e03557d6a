package web

import (
	"context"
	"io/fs"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"
)

// NotBuilt is what a binary made without the phone app says in its place.
const NotBuilt = "this binary was built without the phone app. To add it, run this in the source folder:\n\n" +
	"    go generate ./web/... && go build ./cmd/lifeboat"

// Paces, in bytes a second for the whole site. A 20 Mbit/s channel carries 2,500,000.
const (
	installPace = 1_000_000 // someone is standing and waiting
	updatePace  = 250_000   // nobody is
	chunk       = 16 << 10
)

// updateHeader marks the requests of a phone that already has a working app.
const updateHeader = "Lifeboat-Update"

// policy lets the app reach a spare or a replacement at another address, which must then prove itself to the engine.
const policy = "default-src 'self'; connect-src 'self' wss:; script-src 'self' 'wasm-unsafe-eval'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// An App serves the phone app, and paces it so that it never crowds out records.
type App struct {
	release           *release
	rebuilding        func(context.Context) bool
	installs, updates *rate.Limiter
	updating          chan struct{} // holds a token while a phone is downloading an update
}

// NewApp serves the embedded app. Updates wait for as long as rebuilding says so.
func NewApp(rebuilding func(context.Context) bool) *App { return newApp(embedded, rebuilding) }

func newApp(folder fs.FS, rebuilding func(context.Context) bool) *App {
	r, err := readRelease(folder)
	if err != nil {
		panic(err) // the files are part of the binary
	}
	return &App{
		release:    r,
		rebuilding: rebuilding,
		installs:   rate.NewLimiter(installPace, chunk),
		updates:    rate.NewLimiter(updatePace, chunk),
		updating:   make(chan struct{}, 1),
	}
}

// Built reports whether the binary has the app in it.
func Built() bool {
	_, err := fs.Stat(embedded, modulePath[1:]+".br")
	return err == nil
}

func (a *App) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f, found := a.release.files[r.URL.Path]
	switch version := r.URL.Query().Get("v"); {
	case !found:
		http.NotFound(w, r)
	case !a.release.built():
		http.Error(w, NotBuilt, http.StatusNotImplemented)
	case version != "" && version != a.release.Version:
		http.Error(w, "This server has another version of the app.", http.StatusConflict)
	case r.URL.Path != modulePath:
		describe(w, f)
		_, _ = w.Write(f.data) // a phone that has gone will ask again
	case r.Header.Get(updateHeader) == "":
		sendModule(w, r, f, a.installs)
	default:
		a.update(w, r, f)
	}
}

// update serves one phone at a time. The rest keep the app that they have, and ask again later.
func (a *App) update(w http.ResponseWriter, r *http.Request, module file) {
	if a.rebuilding(r.Context()) {
		later(w, "The update waits until the rebuild is over.")
		return
	}
	select {
	case a.updating <- struct{}{}:
		defer func() { <-a.updating }()
		sendModule(w, r, module, a.updates)
	default:
		later(w, "Another phone is being updated.")
	}
}

func later(w http.ResponseWriter, reason string) {
	w.Header().Set("Retry-After", "120")
	http.Error(w, reason, http.StatusServiceUnavailable)
}

func describe(w http.ResponseWriter, f file) {
	w.Header().Set("Content-Type", f.contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(f.data)))
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store") // the service worker is the only cache
}

// sendModule sends Brotli, which every browser that can run the app accepts over HTTPS.
func sendModule(w http.ResponseWriter, r *http.Request, module file, pace *rate.Limiter) {
	describe(w, module)
	w.Header().Set("Content-Encoding", "br")
	for part := range slices.Chunk(module.data, chunk) {
		if pace.WaitN(r.Context(), len(part)) != nil {
			return
		}
		// A phone that falls asleep halfway must not keep its turn for ever.
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(30 * time.Second))
		if _, err := w.Write(part); err != nil {
			return
		}
	}
}
