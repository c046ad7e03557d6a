package control

import (
	"context"
	"log/slog"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/cases"
)

// A Mirror is a backend whose role may be to copy another server.
type Mirror interface {
	ReadCopy(ctx context.Context) (serverhost.MirrorCopy, error)
}

// AsMirror gives a backend as a Mirror, if it is running as one.
func AsMirror(backend Backend) (Mirror, bool) {
	mirror, running := backend.(Mirror)
	return mirror, running && backend.Role().Mirror
}

// ReportFromMirror counts a day from a mirror's own copy, so headquarters has the report even when the site is out of reach.
// No phone reports to a mirror, so the standing is the one that the leader last gave, unless the copy lacks more.
func ReportFromMirror(ctx context.Context, mirror Mirror, day string) (cases.Report, error) {
	held, err := mirror.ReadCopy(ctx)
	if err != nil {
		return cases.Report{}, err
	}
	defer held.Close()
	report, err := cases.NewIndex(held, held.Summaries, slog.New(slog.DiscardHandler)).Report(ctx, day, time.Time{})
	standing := server.Standing{State: held.State, AsOf: held.AsOf, Missing: report.Standing.Missing, Unheard: []string{}, Except: []string{}}
	if held.State == "" {
		standing.State, standing.AsOf = server.CaughtUp, report.Standing.AsOf
	}
	if standing.Missing > 0 && !standing.Unsettled() {
		standing.State = server.Gaps
	}
	if !held.Connected {
		standing.Except = append(standing.Except, "this mirror cannot reach the site, and lacks whatever has been written since it could")
	}
	report.Standing = standing
	return report, err
}
