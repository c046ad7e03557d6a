package control

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
)

const (
	// Each of these answers with an array of Held, as it reads them.
	forReviewPath = "/for-review"
	rejectedPath  = "/rejected"

	acceptCommand command[[]event.ID, struct{}] = "/accept"
	rejectCommand command[[]event.ID, struct{}] = "/reject"
)

// Held is an event of a revoked phone or server, which is kept out of the history until an operator accepts it.
type Held struct {
	ID     event.ID `json:"id"`
	Author string   `json:"author"`
	Time   string   `json:"time"` // by the author's clock, which may say anything
	event.Entity
	Also []event.Entity  `json:"also,omitempty"`
	Kind string          `json:"kind"`
	Body json.RawMessage `json:"body"`
	// InHistory is set if a server that had not heard of the revocation stamped it. It is flagged there until accepted.
	InHistory bool `json:"in_history,omitempty"`
	Rejected  bool `json:"rejected,omitempty"`
}

// ForReview visits the events that wait for review, or else those that an operator has rejected.
func (c *Client) ForReview(ctx context.Context, rejected bool, visit func(Held) error) error {
	path := forReviewPath
	if rejected {
		path = rejectedPath
	}
	response, err := c.post(ctx, path, struct{}{})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	list := json.NewDecoder(response.Body)
	opening, err := list.Token()
	for err == nil && list.More() {
		var held Held
		if err = list.Decode(&held); err == nil {
			if err := visit(held); err != nil {
				return err
			}
		}
	}
	if err == nil && opening != nil { // a server of 0.8.0 says null for none
		_, err = list.Token()
	}
	if err != nil {
		return fmt.Errorf("the list was cut short: %w", err)
	}
	return nil
}

func (h handlers) listForReview(rejected bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		list, err := ListForReview(r.Context(), h.backend)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		items := list.Waiting
		if rejected {
			items = list.Rejected
		}
		_, _ = io.WriteString(w, "[") // writing fails only if the caller has gone
		for i, item := range items {
			if i > 0 {
				_, _ = io.WriteString(w, ",")
			}
			if held, err := list.Read(item); err != nil || json.NewEncoder(w).Encode(held) != nil {
				panic(http.ErrAbortHandler) // breaks the connection, so that part of the list is not taken for all of it
			}
		}
		_, _ = io.WriteString(w, "]\n")
	}
}

// A ReviewList names the events under review. Any first part of those that wait can be accepted before the rest.
type ReviewList struct {
	Waiting, Rejected []review.Item

	agenda review.Agenda
	names  *server.Snapshot
}

// ListForReview is for a server in this process. The list has no event's body.
func ListForReview(ctx context.Context, backend Backend) (ReviewList, error) {
	const perItem, lightList = 256, 8 << 20
	list, err := query(ctx, backend, func(s *server.Server) ReviewList {
		return ReviewList{agenda: s.HeldForReview().Agenda(), names: s.Snapshot()}
	})
	if bytes := perItem * int64(list.agenda.Len()); err == nil && bytes > lightList {
		err = bound.Hold(ctx, bytes)
	}
	if err != nil {
		return ReviewList{}, err
	}
	items, err := list.agenda.InOrder()
	for _, item := range items {
		if item.Rejected {
			list.Rejected = append(list.Rejected, item)
		}
	}
	list.Waiting = slices.DeleteFunc(items, func(item review.Item) bool { return item.Rejected })
	return list, err
}

// Read gives one of the list's events.
func (l ReviewList) Read(item review.Item) (Held, error) {
	e, err := l.agenda.Read(item)
	if err != nil {
		return Held{}, err
	}
	return Held{
		ID: e.ID, Author: l.names.Author(e.ID), Time: time.UnixMilli(e.Time).UTC().Format(time.RFC3339),
		Entity: e.Entities[0], Also: e.Entities[1:], Kind: e.Kind, Body: e.Body, InHistory: item.InHistory, Rejected: item.Rejected,
	}, nil
}

// Reject sets held events aside as false. They are kept, and can still be accepted.
func (c *Client) Reject(ctx context.Context, ids []event.ID) error {
	_, err := rejectCommand.call(ctx, c, ids)
	return err
}

func (h handlers) reject(ctx context.Context, ids []event.ID) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.RejectEvents(ids) })
}
