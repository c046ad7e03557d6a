package api

import (
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// setZone gives the site a time zone.
func (a *api) setZone(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Name string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if err := control.CheckZone(in.Name); err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	return a.act(w, r, func(s *server.Server) error { return s.Set(roster.SettingZone, in.Name) })
}
