package api

import (
	"context"
	"net/http"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/export"
	"lifeboat/internal/storage/folder"
)

// statusOf is the server's status, even if it is a spare.
func (a *api) statusOf(ctx context.Context) (control.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, a.waits.server)
	defer cancel()
	status, err := control.StatusOf(ctx, a.host)
	return status, reply.With(http.StatusServiceUnavailable, err)
}

func (a *api) status(w http.ResponseWriter, r *http.Request) error {
	status, err := a.statusOf(r.Context())
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, struct {
		control.Status
		KitChecked time.Time `json:"kit_checked,omitzero"`
	}{status, folder.KitChecked(a.host.Dir())})
}

func (a *api) exposure(w http.ResponseWriter, r *http.Request) error {
	var exposure server.Exposure
	if err := a.do(r.Context(), func(s *server.Server) { exposure = s.Exposure() }); err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, exposure)
}

func (a *api) gaps(w http.ResponseWriter, r *http.Request) error {
	most, err := limit(r, "limit")
	if err != nil {
		return err
	}
	listing := server.Listing{PerChart: most, Most: server.MostHolesListed}
	if r.URL.Query().Has("from") {
		if err := listing.From.UnmarshalText([]byte(r.URL.Query().Get("from"))); err != nil {
			return reply.With(http.StatusBadRequest, err)
		}
	}
	return afresh(func() error {
		var snap *server.Snapshot
		if err := a.do(r.Context(), func(s *server.Server) { snap = s.Snapshot() }); err != nil {
			return err
		}
		return control.SendGaps(r.Context(), w, snap, control.GapQuery{Listing: listing, Charts: most, InCare: true})
	})
}

func (a *api) export(w http.ResponseWriter, r *http.Request) error {
	format, err := export.ParseFormat(r.URL.Query().Get("format"))
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	format.Scratch = a.host.Dir()
	if err := control.AwaitLastCheck(r.Context(), a.host); err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	snap, err := a.awaitSnapshot(r, (*server.Server).ExportSnapshot)
	if err != nil {
		return err
	}
	release, err := control.RoomForExport(r.Context())
	if err != nil {
		return err
	}
	defer release()
	if format, err = a.logExport(w, r, format); err != nil {
		return err
	}
	name := "lifeboat-" + string(snap.Standing().State)
	if markOf(snap.Standing()).Partial {
		name += "-partial"
	}
	w.Header().Set("Content-Type", format.MediaType)
	w.Header().Set("Content-Disposition", `attachment; filename="`+name+"."+format.Extension+`"`)
	if err := control.SendExport(w, format, snap); err != nil {
		a.log.Warn("an export was cut short", "error", err)
		panic(http.ErrAbortHandler) // breaks the connection, so that part of a file is not taken for all of it
	}
	return nil
}
