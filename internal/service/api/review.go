package api

import (
	"encoding/json"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// A thief's phone may have written a great deal, and a browser is shown only so much of it at once.
const (
	mostForReview   = 500
	longestReviewed = 4 << 10
)

// firstHeld is as much of a list as a browser is shown.
func firstHeld(held []control.Held) []control.Held {
	shown := append([]control.Held{}, held[:min(len(held), mostForReview)]...)
	for i := range shown {
		if body := shown[i].Body; len(body) > longestReviewed || event.TooDeep(body) {
			shown[i].Body, _ = json.Marshal(map[string]int{"bytes_not_shown": len(body)}) // a map of numbers always encodes
		}
	}
	return shown
}

// forReview lists the first of the events that wait for review, and counts them all. It lists the first rejected events
// and held acts too.
func (a *api) forReview(w http.ResponseWriter, r *http.Request) error {
	waiting, rejected, err := control.ForReview(r.Context(), a.host)
	if err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	acts, err := control.HeldActs(r.Context(), a.host)
	if err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	return reply.JSON(w, http.StatusOK, map[string]any{
		"events": firstHeld(waiting), "total": len(waiting), "rejected": firstHeld(rejected), "acts": acts[:min(len(acts), mostForReview)],
	})
}

func (a *api) accept(w http.ResponseWriter, r *http.Request) error {
	var in struct{ IDs []event.ID }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if len(in.IDs) == 0 {
		return reply.Errorf(http.StatusBadRequest, `give the "ids" of the events to accept`)
	}
	return a.act(w, r, func(s *server.Server) error { return s.AcceptEvents(in.IDs) })
}

func (a *api) reject(w http.ResponseWriter, r *http.Request) error {
	var in struct{ IDs []event.ID }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if len(in.IDs) == 0 {
		return reply.Errorf(http.StatusBadRequest, `give the "ids" of the events to reject`)
	}
	return a.act(w, r, func(s *server.Server) error { return s.RejectEvents(in.IDs) })
}

func (a *api) dismiss(w http.ResponseWriter, r *http.Request) error {
	var in struct{ IDs []event.Position }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if len(in.IDs) == 0 {
		return reply.Errorf(http.StatusBadRequest, `give the "ids" of the acts to dismiss`)
	}
	return a.act(w, r, func(s *server.Server) error { return s.DismissActs(in.IDs) })
}
