package api

import (
	"cmp"
	"net/http"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/labs"
	"lifeboat/internal/clinic/ordersets"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// A siteTable is one of the site's settings, which an operator edits as text.
type siteTable struct {
	setting   string
	otherwise string // what a site that has not set it is shown
}

var (
	siteDrugs   = siteTable{roster.SettingDrugs, drugs.EmptySiteTable}
	drugClasses = siteTable{roster.SettingDrugClasses, drugs.DefaultClasses}
	scores      = siteTable{roster.SettingScores, earlywarning.DefaultTable}
	beds        = siteTable{roster.SettingBeds, surge.EmptyBedTable}
	labTests    = siteTable{roster.SettingTests, labs.DefaultTable}
	orderSets   = siteTable{roster.SettingOrderSets, ordersets.EmptyTable}
)

type siteTableText struct {
	Table *string `json:"table"`
	// Gaps says what the forms cannot check until the table is completed. It is ignored when a table is set.
	Gaps []string `json:"gaps,omitempty"`
}

func (a *api) showSiteTable(t siteTable) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var text string
		var setUp control.SetUp
		err := a.do(r.Context(), func(s *server.Server) {
			text, setUp = cmp.Or(s.Roster().Setting(t.setting), t.otherwise), control.SetUpOf(s.Roster())
		})
		if err != nil {
			return err
		}
		return reply.JSON(w, http.StatusOK, siteTableText{&text, setUp.Gaps(t.setting)})
	}
}

func (a *api) setSiteTable(t siteTable) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var in siteTableText
		if err := reply.Decode(w, r, &in); err != nil {
			return err
		}
		if in.Table == nil {
			return reply.Errorf(http.StatusBadRequest, "give the text as table")
		}
		table, err := control.ReadTable(t.setting, []byte(*in.Table))
		if err != nil {
			return reply.With(http.StatusBadRequest, err)
		}
		if err := a.checkMaximumsKept(r, t, table); err != nil {
			return err
		}
		return a.act(w, r, func(s *server.Server) error { return s.Set(t.setting, table) })
	}
}

// checkMaximumsKept refuses a table of drugs that drops maximum doses, unless ?drop_maximums is given.
func (a *api) checkMaximumsKept(r *http.Request, t siteTable, table string) error {
	if t != siteDrugs {
		return nil
	}
	meant, err := flag(r, "drop_maximums")
	if err != nil || meant {
		return err
	}
	var present string
	if err := a.do(r.Context(), func(s *server.Server) { present = s.Roster().Setting(t.setting) }); err != nil {
		return err
	}
	if err := control.CheckMaximumsKept(present, table); err != nil {
		return reply.With(http.StatusPreconditionRequired, err)
	}
	return nil
}
