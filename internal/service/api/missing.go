package api

import (
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/lacking"
)

// missing lists what the site lacks by name, ward and bed, as JSON or as one of two spreadsheets.
func (a *api) missing(w http.ResponseWriter, r *http.Request) error {
	format := r.URL.Query().Get("format")
	if format != "" && format != "charts" && format != "phones" {
		return reply.Errorf(http.StatusBadRequest, "format must be charts or phones, for a CSV file; or none, for JSON")
	}
	defer bound.Frugal()()
	var list lacking.List
	err := afresh(func() (err error) {
		var snap *server.Snapshot
		if err := a.do(r.Context(), func(s *server.Server) { snap = s.Snapshot() }); err != nil {
			return err
		}
		list, err = lacking.Of(r.Context(), snap)
		return err
	})
	if err != nil {
		return err
	}
	if format == "" {
		return reply.JSON(w, http.StatusOK, list)
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", `attachment; filename="lifeboat-missing-`+format+`.csv"`)
	if format == "phones" {
		return list.WritePhones(w)
	}
	return list.WriteCharts(w)
}
