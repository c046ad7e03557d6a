package api

import (
	"bufio"
	"encoding/json"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/feed"
)

const (
	usualChanges = 1000
	mostChanges  = 10_000
	// longestCursor has room for millions of separate gaps. That is why a cursor is not sent in the URL.
	longestCursor = 8 << 20
)

// changes answers with the next batch of the feed.
func (a *api) changes(w http.ResponseWriter, r *http.Request) error {
	cursor, most, err := parseChanges(w, r)
	if err != nil {
		return err
	}
	site := a.host.Identity().Site
	given, err := feed.ParseCursor(site, cursor)
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	// The feed does not wait for a rebuild: whatever is missing now comes in a later batch.
	return afresh(func() error {
		var snap *server.Snapshot
		if err := a.do(r.Context(), func(s *server.Server) { snap = s.Snapshot() }); err != nil {
			return err
		}
		batch, err := feed.Next(snap, given, most)
		if err != nil {
			return err
		}
		return sendChanges(w, markOf(snap.Standing()), feed.Cursor(site, batch.Given), batch)
	})
}

func parseChanges(w http.ResponseWriter, r *http.Request) (cursor string, most int, _ error) {
	body, err := reply.Body(w, r, longestCursor)
	if err != nil || len(body) == 0 {
		return "", usualChanges, err
	}
	in := struct {
		Cursor string
		Limit  int
	}{Limit: usualChanges}
	if err := json.Unmarshal(body, &in); err != nil {
		return "", 0, reply.Errorf(http.StatusBadRequest, `send {"cursor": "…"}, or {} to start: %w`, err)
	}
	if in.Limit < 1 || in.Limit > mostChanges {
		return "", 0, reply.Errorf(http.StatusBadRequest, "limit must be from 1 to %d", mostChanges)
	}
	return in.Cursor, in.Limit, nil
}

// sendChanges joins the changes itself, since encoding/json would change the bodies' bytes.
func sendChanges(w http.ResponseWriter, standing mark, cursor string, batch feed.Batch) error {
	head, err := json.Marshal(struct {
		mark
		Cursor string `json:"cursor"`
		More   bool   `json:"more"`
	}{standing, cursor, batch.More})
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	out := bufio.NewWriterSize(w, sendAt) // it fails only if the caller has gone, and then takes no more
	_, _ = out.WriteString(string(head[:len(head)-len("}")]) + `,"changes":[`)
	for i, change := range batch.Changes {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		_, _ = out.Write(change)
	}
	_, _ = out.WriteString("]}\n")
	_ = out.Flush()
	return nil
}
