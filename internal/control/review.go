package control

import (
	"context"
	"encoding/json"
	"time"

	"lifeboat/internal/event"
	"lifeboat/internal/server"
)

const (
	forReviewCommand command[struct{}, []Held]     = "/for-review"
	acceptCommand    command[[]event.ID, struct{}] = "/accept"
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
}

// ForReview lists the held events, in each author's order.
func (c *Client) ForReview(ctx context.Context) ([]Held, error) {
	return forReviewCommand.call(ctx, c, struct{}{})
}

func (h handlers) forReview(ctx context.Context, _ struct{}) ([]Held, error) {
	return query(ctx, h.backend, func(s *server.Server) (held []Held) {
		snapshot := s.Snapshot()
		for _, e := range s.ForReview() {
			held = append(held, Held{
				ID: e.ID, Author: snapshot.Author(e.ID), Time: time.UnixMilli(e.Time).UTC().Format(time.RFC3339),
				Entity: e.Entities[0], Also: e.Entities[1:], Kind: e.Kind, Body: e.Body,
			})
		}
		return held
	})
}

// Accept puts held events into the history, under their own ids and authors.
func (c *Client) Accept(ctx context.Context, ids []event.ID) error {
	_, err := acceptCommand.call(ctx, c, ids)
	return err
}

func (h handlers) accept(ctx context.Context, ids []event.ID) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.AcceptReviewed(ids) })
}
