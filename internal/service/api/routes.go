package api

import (
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzhttp"

	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/storage/token"
	"lifeboat/web/console"
)

// A route is one row of the API's table. What has no row is refused.
type route struct {
	pattern string
	role    token.Role
	logs    audit.Rule
	exempt  exemptions
	handler reply.Handler
}

// anyone is the role of a route that needs no token.
const anyone token.Role = "anyone"

// exemptions are the usual guards that a route does without.
type exemptions int

const (
	none exemptions = 0
	// beforeAnyPhone need not wait to hear of revocations: it shows no record and grants nothing, or care cannot wait for it.
	beforeAnyPhone exemptions = 1 << iota
	// whileLocked is answered before the server has its key. The server cannot then tell which tokens are revoked, so
	// this is not for a request that could go on to read records once the key comes.
	whileLocked
	// ownTimeLimit is not held to longestWork from its arrival.
	ownTimeLimit
)

func (a *api) table() []route {
	list := func(handler reply.Handler) reply.Handler {
		return compressed(a.lanes.lists.Guard(bound.Work(longestWork, handler)))
	}
	return []route{
		{"GET /charts/{type}/{key...}", token.Read, audit.Itself, none, a.lanes.charts.Guard(a.orFromCopy((*api).chart))},
		{"GET /charts/{type}", token.Read, audit.Itself, none, a.lanes.charts.Guard(a.orFromCopy((*api).chart))}, // or net/http would redirect it, without the prefix
		{"GET /charts", token.Read, audit.Itself, none, a.lanes.charts.Guard(a.orFromCopy((*api).chart))},
		{"GET /status", token.Read, audit.Nothing, beforeAnyPhone | whileLocked, a.status},
		{"GET /gaps", token.Read, audit.List, none, a.lanes.gaps.Guard(a.gaps)},
		{"GET /missing", token.Read, audit.List, none, a.lanes.gaps.Guard(a.missing)},
		{"GET /exposure", token.Read, audit.Nothing, beforeAnyPhone, a.exposure},
		{"GET /health", token.Monitor, audit.Nothing, beforeAnyPhone | whileLocked, a.health},
		{"GET /export", token.Read, audit.Itself, none, a.lanes.exports.Guard(a.export)},
		{"POST /changes", token.Read, audit.Feed, none, a.lanes.changes.Guard(a.changes)},
		{"POST /writes", token.Write, audit.Nothing, beforeAnyPhone, a.lanes.admitWrites(a.write)},
		{"GET /addresses", token.Operator, audit.Nothing, beforeAnyPhone, a.addresses},
		{"GET /network", token.Operator, audit.Nothing, beforeAnyPhone, a.network},
		{"POST /wifi", token.Operator, audit.Changes, none, a.setWiFi},
		{"POST /calls", token.Operator, audit.Nothing, beforeAnyPhone, a.callPhones},
		{"POST /invitations", token.Operator, audit.Changes, none, a.invite},
		{"GET /invitations", token.Operator, audit.Nothing, beforeAnyPhone, a.slips},
		{"POST /cancellations", token.Operator, audit.Changes, none, a.cancelSlip},
		{"POST /roster-confirmations", token.Operator, audit.Changes, none, a.confirmRoster},
		{"POST /enrolment-lists", token.Operator, audit.Nothing, none, a.readList},
		{"POST /referrals", token.Write, audit.Itself, none, a.lanes.across.Guard(a.refer)},
		{"POST /admissions", token.Write, audit.List, none, a.lanes.across.Guard(a.admit)},
		{"POST /patient-lists", token.Write, audit.List, none, a.lanes.across.Guard(a.importPatients)},
		{"GET /report", token.Read, audit.List, none, a.lanes.across.Guard(a.report)},
		{"GET /report-items", token.Read, audit.Nothing, beforeAnyPhone, a.reportItems},
		{"POST /report-items", token.Operator, audit.Changes, none, a.setReportItems},
		{"GET /languages", token.Read, audit.Nothing, beforeAnyPhone, a.listLanguages},
		{"GET /languages/{tag}", token.Read, audit.Nothing, beforeAnyPhone, a.showLanguage},
		{"POST /languages/{tag}", token.Operator, audit.Changes, none, a.setLanguage},
		{"GET /drugs", token.Read, audit.Nothing, beforeAnyPhone, a.showSiteTable(siteDrugs)},
		{"POST /drugs", token.Operator, audit.Changes, none, a.setSiteTable(siteDrugs)},
		{"GET /drug-classes", token.Read, audit.Nothing, beforeAnyPhone, a.showSiteTable(drugClasses)},
		{"POST /drug-classes", token.Operator, audit.Changes, none, a.setSiteTable(drugClasses)},
		{"GET /scores", token.Read, audit.Nothing, beforeAnyPhone, a.showSiteTable(scores)},
		{"POST /scores", token.Operator, audit.Changes, none, a.setSiteTable(scores)},
		{"GET /beds", token.Read, audit.Nothing, beforeAnyPhone, a.showSiteTable(beds)},
		{"POST /beds", token.Operator, audit.Changes, none, a.setSiteTable(beds)},
		{"GET /tests", token.Read, audit.Nothing, beforeAnyPhone, a.showSiteTable(labTests)},
		{"POST /tests", token.Operator, audit.Changes, none, a.setSiteTable(labTests)},
		{"GET /order-sets", token.Read, audit.Nothing, beforeAnyPhone, a.showSiteTable(orderSets)},
		{"POST /order-sets", token.Operator, audit.Changes, none, a.setSiteTable(orderSets)},
		{"GET /forms", token.Read, audit.Nothing, beforeAnyPhone, a.showForms},
		{"POST /forms", token.Operator, audit.Changes, none, a.loadForms},
		{"GET /records", token.Read, audit.Feed, none, a.lanes.across.Guard(a.records)},
		{"GET /patients", token.Read, audit.List, none, a.lanes.across.Guard(a.orFromCopy((*api).findPatients))},
		{"POST /zone", token.Operator, audit.Changes, none, a.setZone},
		{"POST /wards", token.Operator, audit.Changes, none, a.changeWard},
		{"POST /roles", token.Operator, audit.Changes, none, a.changeRole},
		{"GET /carers", token.Read, audit.Nothing, none, a.carers},
		{"POST /carers", token.Operator, audit.Changes, none, a.addCarers},
		{"POST /carer-lists", token.Operator, audit.Nothing, none, readCarerList},
		{"POST /carer-removals", token.Operator, audit.Changes, none, a.removeCarers},
		{"GET /access", token.Operator, audit.List, none, a.lanes.across.Guard(a.orFromCopy((*api).accessLog))},
		{"POST /note-openings", token.Read, audit.Itself, none, a.lanes.charts.Guard(a.openNote)},
		{"POST /revocations", token.Operator, audit.Changes, none, a.revoke},
		{"GET /closing", token.Operator, audit.Nothing, beforeAnyPhone, a.closing},
		{"POST /closing", token.Operator, audit.Changes, none, a.closeMission},
		{"POST /server-names", token.Operator, audit.Changes, none, a.nameServer},
		{"POST /server-revocations", token.Operator, audit.Changes, none, a.revokeServer},
		{"GET /site-loss", token.Operator, audit.Nothing, beforeAnyPhone, a.siteLoss},
		{"POST /site-loss", token.Operator, audit.Changes, beforeAnyPhone, a.takeLossStep},
		{"GET /site-loss-report", token.Operator, audit.List, none, a.lanes.across.Guard(a.lossReport)},
		{"POST /mirror-addresses", token.Operator, audit.Changes, none, a.setMirrorAddresses},
		{"POST /evacuations", token.Write, audit.List, ownTimeLimit, a.lanes.exports.Guard(a.evacuate)},
		{"GET /evacuations/{id}", token.Write, audit.List, ownTimeLimit, a.sendPack},
		{"POST /retirements", token.Operator, audit.Changes, none, a.retire},
		{"POST /write-offs", token.Operator, audit.Changes, none, a.writeOff},
		{"GET /reviews", token.Operator, audit.List, none, a.lanes.gaps.Guard(a.forReview)},
		{"POST /acceptances", token.Operator, audit.Changes, none, a.accept},
		{"POST /rejections", token.Operator, audit.Changes, none, a.reject},
		{"POST /dismissals", token.Operator, audit.Changes, none, a.dismiss},
		{"POST /rehearsals", token.Operator, audit.Nothing, none, a.rehearse},
		{"POST /kit-drafts", token.Operator, audit.Nothing, none, draftKit},
		{"GET /kit-agreements", token.Operator, audit.Nothing, none, a.pollKit},
		{"POST /kits", token.Operator, audit.Changes, none, a.issueKit},
		{"POST /kit-changes", token.Operator, audit.Changes, none, a.finishKitChange},
		{"POST /kit-checks", token.Operator, audit.Nothing, beforeAnyPhone, a.checkKit},
		{"GET /session", token.Monitor, audit.Nothing, beforeAnyPhone | whileLocked, a.session},
		{"GET /board", token.Read, audit.List, ownTimeLimit, list(a.orFromCopy((*api).board))},
		{"GET /blood", token.Read, audit.List, ownTimeLimit, list(a.orFromCopy((*api).blood))},
		{"GET /pieces", token.Operator, audit.Feed, ownTimeLimit, a.lanes.exports.Guard(a.savePieces)},
		{"POST /piece-checks", token.Operator, audit.Nothing, ownTimeLimit, a.lanes.exports.Guard(a.checkPieces)},
		{"POST /archive-checks", token.Operator, audit.Nothing, ownTimeLimit, a.lanes.exports.Guard(a.checkArchive)},
		{"POST /handovers", token.Operator, audit.Changes, ownTimeLimit, a.receive},
		{"POST /session", anyone, audit.Itself, none, despiteFullDisk(a.signIn)},
		{"DELETE /session", anyone, audit.Nothing, none, a.signOut},
		{"GET /openapi.yaml", anyone, audit.Nothing, none, describe},
	}
}

func (a *api) mount(mux *http.ServeMux) {
	v1 := &router{mux: http.NewServeMux()}
	a.routes = v1
	for _, row := range a.table() {
		v1.Handle(row.pattern, a.guarded(row))
	}
	v1.mux.Handle(anyPath, unrouted(v1.mux))

	mux.Handle(prefix+"/", bound.Readers(longestPause, sameOrigin(http.StripPrefix(prefix, v1.mux))))
	for _, row := range []route{
		{"GET " + console.Path, anyone, audit.Nothing, none, served(console.Handler())},
		{"GET /metrics", token.Monitor, audit.Nothing, beforeAnyPhone | whileLocked | ownTimeLimit, a.metrics()},
		{"GET /healthz", anyone, audit.Nothing, none, a.healthy},
		{"GET /readyz", anyone, audit.Nothing, none, a.ready},
		{"GET /ca.crt", anyone, audit.Nothing, none, served(http.HandlerFunc(a.authority))},
	} {
		mux.Handle(row.pattern, a.guarded(row))
	}
}

// guarded holds a handler to its row.
func (a *api) guarded(row route) reply.Handler {
	handler := row.handler
	if action, logs := row.logs.OnArrival(); logs {
		handler = a.logged(action, handler)
	}
	if row.role == anyone {
		return handler
	}
	if row.exempt&ownTimeLimit == 0 {
		handler = bound.Work(longestWork, handler)
	}
	handler = a.require(row.role, row.exempt, handler)
	if row.onlyReads() {
		handler = despiteFullDisk(handler)
	}
	return handler
}

// onlyReads leaves out the routes that say how the server is, since they must tell of a full disk.
func (row route) onlyReads() bool {
	return row.exempt&whileLocked == 0 && (row.role == token.Read || row.role == token.Operator && strings.HasPrefix(row.pattern, "GET "))
}

// despiteFullDisk has a handler answered while the server's disk is full.
func despiteFullDisk(handler reply.Handler) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		return handler(w, r.WithContext(serverhost.OnlyReading(r.Context())))
	}
}

func compressed(handler http.Handler) reply.Handler { return served(gzhttp.GzipHandler(handler)) }

// served adapts a handler that answers its own errors.
func served(handler http.Handler) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		handler.ServeHTTP(w, r)
		return nil
	}
}
