package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/rebuild/review"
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
func firstHeld(list control.ReviewList, items []review.Item) ([]control.Held, error) {
	shown := []control.Held{}
	for _, item := range items[:min(len(items), mostForReview)] {
		held, err := list.Read(item)
		if err != nil {
			return nil, err
		}
		if len(held.Body) > longestReviewed || event.TooDeep(held.Body) {
			held.Body, _ = json.Marshal(map[string]int{"bytes_not_shown": len(held.Body)}) // a map of numbers always encodes
		}
		held.Body = bytes.Clone(held.Body) // it may lie in a whole page
		shown = append(shown, held)
	}
	return shown, nil
}

// forReview lists the first of the events that wait for review, and counts them all. It lists the first rejected events
// and held acts too.
func (a *api) forReview(w http.ResponseWriter, r *http.Request) error {
	list, err := control.ListForReview(r.Context(), a.host)
	if err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	waiting, errWaiting := firstHeld(list, list.Waiting)
	rejected, errRejected := firstHeld(list, list.Rejected)
	acts, err := control.HeldActs(r.Context(), a.host)
	if err := cmp.Or(errWaiting, errRejected, err); err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	return reply.JSON(w, http.StatusOK, map[string]any{
		"events": waiting, "total": len(list.Waiting), "rejected": rejected, "acts": acts[:min(len(acts), mostForReview)],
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
	err := control.AcceptInParts(r.Context(), a.host, in.IDs, func(accept func(*server.Server) error) error { return a.change(r, accept) })
	if _, refused := errors.AsType[*reply.Error](err); refused {
		return err
	} else if err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	return a.confirm(w, r)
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
