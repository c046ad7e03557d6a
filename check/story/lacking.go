//go:build unix

package story

import (
	"encoding/json"
	"net/http"
	"slices"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// A chartLine is what is compared of a line of a chart's timeline.
type chartLine struct {
	ID       string          `json:"id"`
	Position record.Position `json:"position"`
	Kind     string          `json:"kind"`
	Author   string          `json:"author"`
	Missing  bool            `json:"missing"`
	Body     rawText         `json:"body"`
}

// rawText is a JSON value as it was sent.
type rawText string

func (t *rawText) UnmarshalJSON(value []byte) error {
	*t = rawText(value)
	return nil
}

// lineOf is the line that a phone's stamped write must have.
func (p *phone) lineOf(w client.Write) chartLine {
	told := p.Told(w)
	return chartLine{ID: told.ID, Position: told.Position, Kind: w.Kind, Author: p.name, Body: rawText(w.Body)}
}

// missingLineOf is the line that stands for such a write while its body is away.
func (p *phone) missingLineOf(w client.Write) chartLine {
	line := p.lineOf(w)
	line.Missing = true
	line.Body = ""
	return line
}

// lacksOneAttachment judges a plain read of a chart in use, of which only a large note is missing. A server that knows it
// to be large gives the chart early, and must then show exactly these lines. One that does not know must refuse.
func (s *site) lacksOneAttachment(api *client.API, patient string, lines []chartLine) error {
	reply, err := api.Get(s.ctx, "charts/patient/"+patient)
	if err != nil || reply.Code == http.StatusServiceUnavailable {
		return err
	}
	return unless(reply.Code == http.StatusOK && saysItLacksOneAttachment(reply.Body, lines),
		"%s should give 503, or early with %+v, and gave %d %.4000s", patient, lines, reply.Code, reply.Body)
}

func saysItLacksOneAttachment(body []byte, lines []chartLine) bool {
	var chart struct {
		Standing client.Standing `json:"standing"`
		Partial  bool            `json:"partial"`
		Lacks    string          `json:"lacks"`
		Early    struct {
			LargeMissing      int  `json:"large_missing"`
			MayLackWrittenOff bool `json:"may_lack_written_off"`
		} `json:"early"`
		Timeline []chartLine `json:"timeline"`
	}
	if json.Unmarshal(body, &chart) != nil {
		return false
	}
	marked := chart.Partial && chart.Lacks != "" && chart.Standing.State == record.Gaps
	counted := chart.Standing.Missing == 1 && chart.Early.LargeMissing == 1 && !chart.Early.MayLackWrittenOff
	return marked && counted && slices.Equal(chart.Timeline, lines)
}
