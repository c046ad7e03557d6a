package api

import (
	"context"
	"net/http"

	"lifeboat/internal/api/reply"
	"lifeboat/internal/control"
	"lifeboat/internal/server"
)

// health gives the file for headquarters.
func (a *api) health(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), a.waits.server)
	defer cancel()
	status, err := control.StatusOf(ctx, a.host)
	if err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	var exposure server.Exposure
	_ = a.host.Peek(ctx, func(s *server.Server) { exposure = s.Exposure() }) // a spare has none, and its state says so
	return reply.JSON(w, http.StatusOK, control.HealthOf(status, exposure, a.host.Release()))
}
