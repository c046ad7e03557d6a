package api

import (
	"cmp"
	"net/http"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// A drugTable is one of the site's settings about drugs, which an operator edits as text.
type drugTable struct {
	setting   string
	otherwise string // what a site that has not set it is shown
	check     func(string) error
}

var (
	siteDrugs   = drugTable{roster.SettingDrugs, drugs.EmptySiteTable, control.CheckDrugs}
	drugClasses = drugTable{roster.SettingDrugClasses, drugs.DefaultClasses, control.CheckDrugClasses}
)

type drugTableText struct {
	Table *string `json:"table"`
}

func (a *api) showDrugTable(t drugTable) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var text string
		if err := a.do(r.Context(), func(s *server.Server) { text = cmp.Or(s.Roster().Setting(t.setting), t.otherwise) }); err != nil {
			return err
		}
		return reply.JSON(w, http.StatusOK, drugTableText{&text})
	}
}

func (a *api) setDrugTable(t drugTable) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var in drugTableText
		if err := reply.Decode(w, r, &in); err != nil {
			return err
		}
		if in.Table == nil {
			return reply.Errorf(http.StatusBadRequest, "give the text as table")
		}
		if err := t.check(*in.Table); err != nil {
			return reply.With(http.StatusBadRequest, err)
		}
		return a.act(w, r, func(s *server.Server) error { return s.Set(t.setting, *in.Table) })
	}
}
