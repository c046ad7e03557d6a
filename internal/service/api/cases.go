package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"time"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/export"
)

// promptly is how long a read across patients works before it answers, or says how far it has got.
const promptly = 1200 * time.Millisecond

// report gives the daily report of ?day, or of today.
func (a *api) report(w http.ResponseWriter, r *http.Request) error {
	format := cmp.Or(r.URL.Query().Get("format"), "json")
	if format != "json" && format != "csv" {
		return reply.Errorf(http.StatusBadRequest, "%q is not a format of the report; use json or csv", format)
	}
	report, err := a.countDay(r, format)
	if err != nil {
		return err
	}
	if format == "csv" {
		w.Header().Set("Content-Type", "text/csv; charset=utf-8")
		w.Header().Set("Content-Disposition", `attachment; filename="daily-report-`+report.Day+`.csv"`)
		return export.WriteDailyReport(w, report.Site, report.Report, control.DescribeReport(report))
	}
	w.Header().Set("Content-Type", "application/json")
	err = report.WriteJSON(w, struct {
		Partial bool   `json:"partial"`
		Trust   string `json:"standing_text"`
	}{markOf(report.Standing).Partial, control.DescribeReport(report)})
	if err != nil {
		panic(http.ErrAbortHandler) // breaks the connection, so that part of a report is not taken for all of it
	}
	_, _ = io.WriteString(w, "\n")
	return nil
}

func (a *api) countDay(r *http.Request, format string) (report cases.Report, err error) {
	day := r.URL.Query().Get("day")
	if _, is := control.AsMirror(a.backend); is {
		err = a.readSettled(r, func() (_ server.Standing, err error) {
			report, err = control.ReportFromMirror(r.Context(), a.backend, day)
			return report.Standing, err
		})
		return report, err
	}
	complete, err := flag(r, "complete")
	if err != nil {
		return report, err
	}
	mayBeEarly := format == "json" && !complete // a file is sent on, and outlives the rebuild
	if err := a.awaitCurrent(r, func(s *server.Server) bool { return mayBeEarly && cases.CanReportEarly(s, day) }); err != nil {
		return report, err
	}
	count := a.cases.Report
	if mayBeEarly {
		count = a.cases.CurrentReport
	}
	err = a.awaitSettled(r, func() (_ server.Standing, early bool, _ error) {
		var deadline time.Time
		if format == "json" { // whoever saves a file cannot ask again, and so waits
			deadline = time.Now().Add(promptly)
		}
		err := afresh(func() (err error) {
			report, err = count(r.Context(), day, deadline)
			return err
		})
		return report.Standing, report.Early, withStatus(err)
	})
	return report, err
}

// records answers a question across patients, a part at a time.
func (a *api) records(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	question := cases.Question{
		Drug: query.Get("drug"), Carer: query.Get("carer"), Donation: query.Get("donation"),
		From: query.Get("from"), To: query.Get("to"), After: query.Get("after"),
	}
	var answer cases.Answer
	err := a.acrossPatients(r, func() (_ server.Standing, err error) {
		answer, err = a.cases.Search(r.Context(), question, promptly)
		return answer.Standing, err
	})
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, struct {
		cases.Answer
		Partial bool   `json:"partial"`
		Trust   string `json:"standing_text"`
	}{answer, markOf(answer.Standing).Partial, control.Describe(answer.Standing)})
}

// findPatients searches all patients by ?name, which may be part of a name, an alias or a wristband.
func (a *api) findPatients(w http.ResponseWriter, r *http.Request) error {
	var found cases.Matches
	err := a.acrossPatients(r, func() (_ server.Standing, err error) {
		found, err = a.cases.Find(r.Context(), r.URL.Query().Get("name"), time.Now().Add(promptly))
		return found.Standing, err
	})
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, struct {
		cases.Matches
		Partial bool   `json:"partial"`
		Trust   string `json:"standing_text"`
	}{found, markOf(found.Standing).Partial, control.Describe(found.Standing)})
}

// acrossPatients makes a read once the site has settled, and gives its failure a status.
func (a *api) acrossPatients(r *http.Request, read func() (server.Standing, error)) error {
	if _, err := a.awaitSite(r); err != nil {
		return err
	}
	return a.readSettled(r, read)
}

// readSettled reads again until the answer's standing is good enough for the request.
func (a *api) readSettled(r *http.Request, read func() (server.Standing, error)) error {
	return a.awaitSettled(r, func() (st server.Standing, _ bool, err error) {
		err = afresh(func() (err error) {
			st, err = read()
			return err
		})
		return st, false, withStatus(err)
	})
}

// withStatus gives a status to the failures that are particular to a read across patients.
func withStatus(err error) error {
	if progress, ok := errors.AsType[cases.Progress](err); ok {
		return &reply.Error{Status: http.StatusServiceUnavailable, Err: err, Detail: map[string]any{"progress": progress}}
	}
	if errors.As(err, new(cases.Refusal)) {
		return reply.With(http.StatusBadRequest, err)
	}
	return err
}

type reportItems struct {
	Table string `json:"table"`
}

func (a *api) reportItems(w http.ResponseWriter, r *http.Request) error {
	var table string
	if err := a.do(r.Context(), func(s *server.Server) { table = s.Roster().Setting(roster.SettingReportItems) }); err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, reportItems{cmp.Or(table, daily.DefaultItems)})
}

func (a *api) setReportItems(w http.ResponseWriter, r *http.Request) error {
	var in reportItems
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	table, err := control.ReadTable(roster.SettingReportItems, []byte(in.Table))
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	return a.act(w, r, func(s *server.Server) error { return s.Set(roster.SettingReportItems, table) })
}
