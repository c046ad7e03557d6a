package api

import (
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// health gives the file for headquarters.
func (a *api) health(w http.ResponseWriter, r *http.Request) error {
	status, err := a.statusOf(r.Context())
	if err != nil {
		return err
	}
	var exposure server.Exposure
	_ = a.peek(r.Context(), func(s *server.Server) { exposure = s.Exposure() }) // a spare has none, and its state says so
	return reply.JSON(w, http.StatusOK, control.HealthOf(status, exposure, a.host.Release()))
}
