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
	"github.com/klauspost/compress/gzhttp"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/access"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/token"
	"lifeboat/web/console"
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

// Charts answers reads of a chart, named in the query, for a caller that has been let in some other way.
// It holds no read, so that the caller can tell a chart that was not ready from an answer that was slow.
func Charts(host *serverhost.Host, index *cases.Index, log *slog.Logger) http.Handler {
	a := newAPI(host, index, log)
	a.waits.whole = 0
	return a.lanes.charts.Guard(a.chart)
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

func (a *api) mount(mux *http.ServeMux) {
	v1 := &router{mux: http.NewServeMux()}
	a.routes = v1
	route := func(pattern string, role token.Role, handler reply.Handler) {
		v1.Handle(pattern, a.require(role, bound.Work(longestWork, handler)))
	}
	route("GET /charts/{type}/{key...}", token.Read, a.lanes.charts.Guard(a.chart))
	route("GET /charts/{type}", token.Read, a.lanes.charts.Guard(a.chart)) // or net/http would redirect it, without the prefix
	route("GET /charts", token.Read, a.lanes.charts.Guard(a.chart))
	v1.Handle("GET /board", gzhttp.GzipHandler(a.require(token.Read, a.lanes.lists.Guard(bound.Work(longestWork, a.logged(access.ReadList, a.board))))))
	v1.Handle("GET /blood", gzhttp.GzipHandler(a.require(token.Read, a.lanes.lists.Guard(bound.Work(longestWork, a.logged(access.ReadList, a.blood))))))
	route("GET /status", token.Read, a.status)
	route("GET /gaps", token.Read, a.lanes.gaps.Guard(a.logged(access.ReadList, a.gaps)))
	route("GET /missing", token.Read, a.lanes.gaps.Guard(a.logged(access.ReadList, a.missing)))
	route("GET /exposure", token.Read, a.exposure)
	route("GET /health", token.Monitor, a.health)
	route("GET /export", token.Read, a.lanes.exports.Guard(a.export))
	route("POST /changes", token.Read, a.lanes.changes.Guard(a.logged(access.Exported, a.changes)))
	route("POST /writes", token.Write, a.lanes.admitWrites(a.write))
	route("GET /addresses", token.Operator, a.addresses)
	route("POST /invitations", token.Operator, a.invite)
	route("GET /invitations", token.Operator, a.slips)
	route("POST /cancellations", token.Operator, a.cancelSlip)
	route("POST /roster-confirmations", token.Operator, a.confirmRoster)
	route("POST /enrolment-lists", token.Operator, readList)
	route("POST /referrals", token.Write, a.lanes.across.Guard(a.refer))
	route("POST /admissions", token.Write, a.lanes.across.Guard(a.admit))
	route("POST /patient-lists", token.Write, a.lanes.across.Guard(a.logged(access.ReadList, a.importPatients)))
	route("GET /report", token.Read, a.lanes.across.Guard(a.logged(access.ReadList, a.report)))
	route("GET /report-items", token.Read, a.reportItems)
	route("POST /report-items", token.Operator, a.setReportItems)
	route("GET /languages", token.Read, a.listLanguages)
	route("GET /languages/{tag}", token.Read, a.showLanguage)
	route("POST /languages/{tag}", token.Operator, a.setLanguage)
	route("GET /drugs", token.Read, a.showSiteTable(siteDrugs))
	route("POST /drugs", token.Operator, a.setSiteTable(siteDrugs))
	route("GET /drug-classes", token.Read, a.showSiteTable(drugClasses))
	route("POST /drug-classes", token.Operator, a.setSiteTable(drugClasses))
	route("GET /scores", token.Read, a.showSiteTable(scores))
	route("POST /scores", token.Operator, a.setSiteTable(scores))
	route("GET /beds", token.Read, a.showSiteTable(beds))
	route("POST /beds", token.Operator, a.setSiteTable(beds))
	route("GET /records", token.Read, a.lanes.across.Guard(a.logged(access.Exported, a.records)))
	route("GET /patients", token.Read, a.lanes.across.Guard(a.logged(access.ReadList, a.findPatients)))
	route("POST /zone", token.Operator, a.setZone)
	route("POST /wards", token.Operator, a.changeWard)
	route("POST /roles", token.Operator, a.changeRole)
	route("GET /carers", token.Read, a.carers)
	route("POST /carers", token.Operator, a.addCarers)
	route("POST /carer-lists", token.Operator, readCarerList)
	route("POST /carer-removals", token.Operator, a.removeCarers)
	route("GET /access", token.Operator, a.lanes.across.Guard(a.logged(access.ReadList, a.accessLog)))
	route("POST /note-openings", token.Read, a.lanes.charts.Guard(a.openNote))
	route("POST /revocations", token.Operator, a.revoke)
	route("GET /closing", token.Operator, a.closing)
	route("POST /closing", token.Operator, a.closeMission)
	v1.Handle("POST /archive-checks", a.require(token.Operator, a.lanes.exports.Guard(a.checkArchive))) // it may take an hour
	route("POST /server-revocations", token.Operator, a.revokeServer)
	route("POST /retirements", token.Operator, a.retire)
	route("POST /write-offs", token.Operator, a.writeOff)
	route("GET /reviews", token.Operator, a.lanes.gaps.Guard(a.logged(access.ReadList, a.forReview)))
	route("POST /acceptances", token.Operator, a.accept)
	route("POST /rejections", token.Operator, a.reject)
	route("POST /dismissals", token.Operator, a.dismiss)
	route("POST /rehearsals", token.Operator, a.rehearse)
	route("POST /kit-drafts", token.Operator, draftKit)
	route("GET /kit-agreements", token.Operator, a.pollKit)
	route("POST /kits", token.Operator, a.issueKit)
	route("POST /kit-changes", token.Operator, a.finishKitChange)
	route("POST /kit-checks", token.Operator, a.checkKit)
	v1.Handle("POST /handovers", a.require(token.Operator, a.receive)) // a large file may take longer than other work
	route("GET /session", token.Monitor, a.session)
	v1.Handle("POST /session", reply.Handler(a.signIn))
	v1.Handle("DELETE /session", reply.Handler(a.signOut))
	v1.Handle("GET /openapi.yaml", http.HandlerFunc(describe))
	v1.mux.Handle(anyPath, unrouted(v1.mux))

	mux.Handle(prefix+"/", bound.Readers(longestPause, sameOrigin(http.StripPrefix(prefix, v1.mux))))
	mux.Handle("GET "+console.Path, console.Handler())
	mux.Handle("GET /metrics", a.require(token.Monitor, a.metrics()))
	mux.Handle("GET /healthz", reply.Handler(a.healthy))
	mux.Handle("GET /readyz", reply.Handler(a.ready))
	mux.HandleFunc("GET /ca.crt", a.authority)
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
