package control

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"lifeboat/internal/rescue"
)

const importPath = "/import"

// Import streams an export to the server, and returns how many events it had once every one is safe.
// It fails if none becomes safe for as long as wait.
func (c *Client) Import(ctx context.Context, export io.Reader, wait time.Duration) (events int, err error) {
	response, err := c.send(ctx, importPath+"?wait="+wait.String(), export)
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
	if err == nil {
		events, err = rescue.Import(r.Context(), h.backend, r.Body, wait)
	}
	if err == nil {
		err = json.NewEncoder(w).Encode(events)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
