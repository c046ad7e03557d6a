// Package api is a server's HTTP JSON API, its metrics and health checks, and the console that uses them.
// It does its reading and folding off the server's thread.
package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/token"
)

const prefix = "/api/v1"

// waits are how long requests are held.
type waits struct {
	server time.Duration // for the server to answer at all
	whole  time.Duration // for what a read asks for to be complete
	safe   time.Duration // for a write to be safe
}

type api struct {
	host     *serverhost.Host
	backend  control.Backend // the host, as far as clinical reads need it
	tokens   token.Store
	log      *slog.Logger
	waits    waits
	lanes    lanes
	routes   *router
	checked  atomic.Pointer[checkedArchive]
	began    time.Time
	metPhone atomic.Bool // the server has been seen to have had a phone's roster
	cases    *cases.Index
	pack     lastPack
	judged   *lru.Cache[judgement, rowStanding]
}

// processBegan is before the console's first run, whose sign-in is made while there is no API yet.
var processBegan = time.Now()

// Mount adds /api/, /console/, /metrics, /healthz, /readyz and /ca.crt to a server's routes.
// The console also needs /common/, which the phone app serves. Work that no request has asked for ends with ctx.
func Mount(ctx context.Context, mux *http.ServeMux, host *serverhost.Host, index *cases.Index, log *slog.Logger) {
	a := newAPI(host, index, log)
	a.began = processBegan
	a.mount(mux)
	go a.shareTokens(ctx)
}

// Charts answers reads of a chart, named in the query, or of the list that the path's {list} names, for a caller that has
// been let in some other way. It holds no read, so that the caller can tell a chart that was not ready from an answer that was slow.
func Charts(host *serverhost.Host, index *cases.Index, log *slog.Logger) http.Handler {
	a := newAPI(host, index, log)
	a.waits.whole = 0
	reads := map[string]reply.Handler{
		"": a.lanes.charts.Guard(a.chart), "board": a.lanes.lists.Guard(a.board), "blood": a.lanes.lists.Guard(a.blood), "report": a.lanes.across.Guard(a.report),
	}
	return reply.Handler(func(w http.ResponseWriter, r *http.Request) error {
		read, known := reads[r.PathValue("list")]
		if !known {
			return reply.Errorf(http.StatusNotFound, "there is no list named %q", r.PathValue("list"))
		}
		return read(w, r)
	})
}

// Reads answers /charts, /board, /blood and /report for a server that has no folder or port, such as a simulated one.
// It asks for no token.
func Reads(backend control.Backend, log *slog.Logger) http.Handler {
	a := newReader(backend, cases.NewIndex(backend, func() store.FileCache { return memstore.NewFileCache() }, log), log)
	mux := http.NewServeMux()
	mux.Handle("GET /charts", a.lanes.charts.Guard(a.chart))
	mux.Handle("GET /board", a.lanes.lists.Guard(a.board))
	mux.Handle("GET /blood", a.lanes.lists.Guard(a.blood))
	mux.Handle("GET /report", a.lanes.across.Guard(a.report))
	return mux
}

func newAPI(host *serverhost.Host, index *cases.Index, log *slog.Logger) *api {
	a := newReader(host, index, log)
	a.host = host
	a.tokens = token.In(host.Dir())
	return a
}

func newReader(backend control.Backend, index *cases.Index, log *slog.Logger) *api {
	judged, _ := lru.New[judgement, rowStanding](mostJudged) // it fails only for a size of zero
	return &api{
		backend: backend, log: log, began: time.Now(),
		waits:  waits{server: 10 * time.Second, whole: 2 * time.Second, safe: 5 * time.Second},
		lanes:  newLanes(),
		cases:  index,
		judged: judged,
	}
}

// do calls f with the server to itself, and returns once all that f and any earlier peek saw is durable.
func (a *api) do(ctx context.Context, f func(*server.Server)) error {
	ctx, cancel := context.WithTimeout(ctx, a.waits.server)
	defer cancel()
	return reply.With(http.StatusServiceUnavailable, a.backend.Do(ctx, f))
}

// peek is do without the wait for the disk. What f sees must not be told until a later do has returned.
func (a *api) peek(ctx context.Context, f func(*server.Server)) error {
	ctx, cancel := context.WithTimeout(ctx, a.waits.server)
	defer cancel()
	return reply.With(http.StatusServiceUnavailable, a.backend.Peek(ctx, f))
}

// settle waits until all that has been peeked at is durable.
func (a *api) settle(ctx context.Context) error { return a.do(ctx, func(*server.Server) {}) }

// afresh repeats a read that the history changed under.
func afresh(read func() error) error {
	for range 3 {
		if err := read(); !errors.Is(err, ledger.ErrStale) {
			return err
		}
	}
	return reply.With(http.StatusServiceUnavailable, ledger.ErrStale)
}
