package api

import (
	"errors"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/token"
)

func (a *api) siteLoss(w http.ResponseWriter, r *http.Request) error {
	state, err := control.SiteLossOf(r.Context(), a.host)
	if err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	return reply.JSON(w, http.StatusOK, state)
}

// takeLossStep needs the kit each time, which is not kept.
func (a *api) takeLossStep(w http.ResponseWriter, r *http.Request) error {
	var in struct {
		control.LossStep
		Kit string `json:"kit"`
	}
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	k, err := a.matchKit(in.Kit)
	if err != nil {
		return err
	}
	state, err := control.TakeLossStep(r.Context(), a.host, k, in.LossStep)
	switch {
	case errors.Is(err, server.ErrNotStamping), errors.Is(err, serverhost.ErrUnavailable):
		return reply.With(http.StatusServiceUnavailable, err)
	case err != nil:
		return reply.With(http.StatusUnprocessableEntity, err)
	}
	// With no survivor, no phone will come to show that an older sign-in still stands, and it could not read the report.
	if in.Step == control.LossChoose && r.Header.Get("Authorization") == "" && a.predatesThisRun(r) {
		if secret, err := a.tokenForKit(r.Context(), in.Kit); err == nil {
			token.Remember(w, secret)
		}
	}
	return reply.JSON(w, http.StatusOK, state)
}

func (a *api) lossReport(w http.ResponseWriter, r *http.Request) error {
	var report control.LossReport
	err := afresh(func() (err error) {
		report, err = control.ReportLoss(r.Context(), a.host, a.cases)
		return err
	})
	if errors.Is(err, control.ErrNotRecovered) {
		return reply.With(http.StatusConflict, err)
	} else if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, report)
}
