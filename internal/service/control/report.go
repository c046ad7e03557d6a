package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/cases"
)

// reportPath answers with a reportLine now and then, and last with one that has the report or an error.
const reportPath = "/report"

type reportLine struct {
	Progress cases.Progress
	Report   *cases.Report
	Error    string
}

// ReportOptions say which report is wanted.
type ReportOptions struct {
	Day string // empty is today
	// Partial allows a report while the site is rebuilding or has gaps.
	Partial bool
}

// Report gives the daily report. If that takes long, it says now and then how far the server has got.
func (c *Client) Report(ctx context.Context, options ReportOptions, progress func(cases.Progress)) (cases.Report, error) {
	response, err := c.post(ctx, reportPath, options)
	if err != nil {
		return cases.Report{}, err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); ; {
		var line reportLine
		switch err := lines.Decode(&line); {
		case err != nil:
			return cases.Report{}, fmt.Errorf("the report was cut short: %w", err)
		case line.Error != "":
			return cases.Report{}, errors.New(line.Error)
		case line.Report != nil:
			return *line.Report, nil
		}
		progress(line.Progress)
	}
}

func (h handlers) report(w http.ResponseWriter, r *http.Request) {
	lines := json.NewEncoder(w) // which fails only if the caller has gone
	waiting, done := context.WithCancel(r.Context())
	var telling sync.WaitGroup
	telling.Go(func() {
		for wake.After(waiting, 1500*time.Millisecond) {
			_ = lines.Encode(reportLine{Progress: h.patients.Progress()})
			_ = http.NewResponseController(w).Flush()
		}
	})
	report, err := h.makeReport(r)
	done()
	telling.Wait()
	if err != nil {
		_ = lines.Encode(reportLine{Error: err.Error()})
		return
	}
	_, _ = io.WriteString(w, `{"Report":`) // a reportLine, which the client refuses if it is cut short
	if report.WriteJSON(w, struct{}{}) == nil {
		_, _ = io.WriteString(w, "}\n")
	}
}

func (h handlers) makeReport(r *http.Request) (report cases.Report, err error) {
	var options ReportOptions
	if err := json.NewDecoder(r.Body).Decode(&options); err != nil {
		return report, err
	}
	refuse := func(st server.Standing) error {
		if options.Partial || !st.Unsettled() {
			return nil
		}
		return fmt.Errorf("the history is not complete (%s); add --partial to count what there is", Describe(st))
	}
	if _, is := AsMirror(h.backend); is {
		report, err = ReportFromMirror(r.Context(), h.backend, options.Day)
		return report, cmp.Or(err, refuse(report.Standing))
	}
	view, err := cases.Look(r.Context(), h.backend)
	if err == nil {
		err = refuse(view.Standing()) // before any chart is read for nothing
	}
	if err == nil {
		report, err = h.patients.Report(r.Context(), options.Day, time.Time{})
	}
	if err == nil {
		err = refuse(report.Standing)
	}
	return report, err
}

// DescribeReport says in one line how far a report's counts can be trusted. It names no phone, since phones are
// often named after staff, and the line is sent out of the site.
func DescribeReport(report cases.Report) string {
	line := Describe(server.Standing{State: report.Standing.State, AsOf: report.Standing.AsOf, Missing: report.Standing.Missing})
	if n := len(report.Standing.Unheard); n > 0 {
		line += fmt.Sprintf("; phones not heard: %d", n)
	}
	if n := len(report.Standing.Except); n > 0 {
		line += fmt.Sprintf("; exceptions: %d", n)
	}
	if report.Standing.State != server.Whole || report.Standing.ExceptsRecords() {
		line += "; counts may be too low"
	}
	if !report.Ended {
		line += "; the day is not over"
	}
	return line
}
