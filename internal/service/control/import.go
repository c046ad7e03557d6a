package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/rescue"
)

const importPath = "/import"

// Import streams the survey of an export, and then the export, to the server, and returns how many events it had once every one is safe.
// It fails if none becomes safe for as long as wait.
func (c *Client) Import(ctx context.Context, survey rescue.Survey, export io.Reader, wait time.Duration) (events int, err error) {
	head, err := json.Marshal(survey)
	if err != nil {
		return 0, err
	}
	response, err := c.send(ctx, importPath+"?wait="+wait.String(), io.MultiReader(bytes.NewReader(head), export))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&events)
	return events, err
}

func (h handlers) importEvents(w http.ResponseWriter, r *http.Request) {
	var events int
	wait, err := time.ParseDuration(r.URL.Query().Get("wait"))
	var survey rescue.Survey
	head := json.NewDecoder(r.Body)
	head.DisallowUnknownFields() // or an event would pass for the survey, and be lost
	if err == nil && head.Decode(&survey) != nil {
		err = errors.New("nothing was imported: this command is of another release than the server; use the server's program")
	}
	if err == nil {
		err = audit.LogAct(r.Context(), h.backend, "the start of an import of records")
	}
	if err == nil {
		events, err = rescue.Import(r.Context(), h.backend, survey, io.MultiReader(head.Buffered(), r.Body), wait)
	}
	if err == nil {
		err = json.NewEncoder(w).Encode(events)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
