package control

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/cases"
)

// A Mirror is a backend whose role may be to copy another server.
type Mirror interface {
	ReadCopy(ctx context.Context, use func(serverhost.MirrorCopy) error) error
}

// AsMirror gives a backend as a Mirror, if it is running as one.
func AsMirror(backend Backend) (Mirror, bool) {
	mirror, running := backend.(Mirror)
	return mirror, running && backend.Role().Mirror
}

// ReportFromMirror counts a day from a mirror's own copy, so headquarters has the report even when the site is out of reach.
func ReportFromMirror(ctx context.Context, mirror Mirror, day string) (report cases.Report, err error) {
	err = mirror.ReadCopy(ctx, func(held serverhost.MirrorCopy) error {
		own, err := query(ctx, held, (*server.Server).Status)
		if err != nil {
			return err
		}
		index := cases.NewIndex(held, held.Summaries, slog.New(slog.DiscardHandler))
		defer index.Save()
		report, err = index.Report(ctx, day, time.Time{})
		report.Standing = standingOfCopy(held, own)
		return err
	})
	return report, err
}

// standingOfCopy is the one that the leader last gave, since no phone reports to a mirror. What the copy itself shows
// can only make that worse.
func standingOfCopy(held serverhost.MirrorCopy, own server.Status) server.Standing {
	st := server.Standing{State: server.Rebuilding, Missing: own.Missing, Unheard: []string{}, Except: []string{}}
	if told := held.Leaders; told == nil {
		st.Except = append(st.Except, "whatever the site lacks or this mirror has yet to copy, since it has not been told the site's standing")
		if !held.Online && own.Events > 0 { // as after an upgrade from 0.7.0, which stored no standing
			st.State = server.CaughtUp
			if own.Missing > 0 {
				st.State = server.Gaps
			}
		}
	} else {
		st.State, st.Missing, st.AsOf, st.Stale = server.State(told.State), told.Missing, time.UnixMilli(told.AsOf).UTC(), told.Stale
		st.Unheard, st.Except = append(st.Unheard, told.Caveats.Unheard...), append(st.Except, told.Caveats.Except...)
		if lacked := max(told.Events-own.Events, own.Missing-told.Missing); lacked > 0 {
			st.Missing += lacked
			st.Except = append(st.Except, fmt.Sprintf("%d entries that this mirror's copy lacks", lacked))
			if !st.Unsettled() {
				st.State = server.Gaps
			}
		}
	}
	if !held.Connected {
		st.Stale = true
		st.Except = append(st.Except, "this mirror cannot reach the site, and lacks whatever has been written since it could")
	}
	return st
}
