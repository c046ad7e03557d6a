package control

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/access"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
)

// chartPath answers with a line of JSON, and then the entries' canonical bytes: as JSON they cost ten times the read.
const chartPath = "/chart"

// Chart asks for what there is of one entity's history.
func (c *Client) Chart(ctx context.Context, entity event.Entity) (chart server.Chart, err error) {
	response, err := c.post(ctx, chartPath, entity)
	if err != nil {
		return chart, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	head, entries, _ := bytes.Cut(answer, []byte("\n"))
	if err = errors.Join(err, json.Unmarshal(head, &chart)); err == nil {
		chart.Entries, err = event.ReadEntries(nil, entries)
	}
	return chart, err
}

func (h handlers) chart(w http.ResponseWriter, r *http.Request) {
	claim := bound.Bulk.Claim()
	defer claim.Release()
	chart, err := h.readChart(r, claim)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	out := bufio.NewWriterSize(w, 64<<10)
	entries := chart.Entries
	chart.Entries = nil
	_ = json.NewEncoder(out).Encode(chart) // writing fails only if the caller has gone
	for i := range entries {
		_, _ = out.Write(entries[i].Append(out.AvailableBuffer()))
	}
	_ = out.Flush()
}

func (h handlers) readChart(r *http.Request, claim *bound.Claim) (chart server.Chart, err error) {
	var entity event.Entity
	if err := json.NewDecoder(r.Body).Decode(&entity); err != nil {
		return chart, err
	}
	err = retry(r.Context(), func() error {
		var read func() (server.Chart, error)
		var weigh func() int64
		err := h.backend.Do(r.Context(), func(s *server.Server) {
			s.LogReading(access.OpenedChart, entity, "")
			read = s.Chart(entity)
			weigh = s.ChartWeigher(entity)
		})
		if err != nil {
			return err
		}
		if weight := weigh(); weight > lightRead {
			err = claim.Raise(r.Context(), weight)
		}
		if err == nil {
			chart, err = read()
		}
		return err
	})
	return chart, err
}
