package control

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

const (
	forReviewCommand command[struct{}, []Held]     = "/for-review"
	acceptCommand    command[[]event.ID, struct{}] = "/accept"
	rejectCommand    command[[]event.ID, struct{}] = "/reject"
	rejectedCommand  command[struct{}, []Held]     = "/rejected"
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

// ForReview lists the held events, in each author's order.
func (c *Client) ForReview(ctx context.Context) ([]Held, error) {
	return forReviewCommand.call(ctx, c, struct{}{})
}

func (h handlers) forReview(ctx context.Context, _ struct{}) ([]Held, error) {
	waiting, _, err := ForReview(ctx, h.backend)
	return waiting, err
}

// Rejected lists the held events that an operator has rejected.
func (c *Client) Rejected(ctx context.Context) ([]Held, error) {
	return rejectedCommand.call(ctx, c, struct{}{})
}

func (h handlers) rejected(ctx context.Context, _ struct{}) ([]Held, error) {
	_, rejected, err := ForReview(ctx, h.backend)
	return rejected, err
}

// ForReview gives both of those lists, for a server in this process.
func ForReview(ctx context.Context, backend Backend) (waiting, rejected []Held, _ error) {
	all, err := allHeld(ctx, backend)
	for _, held := range all {
		if held.Rejected {
			rejected = append(rejected, held)
		} else {
			waiting = append(waiting, held)
		}
	}
	return waiting, rejected, err
}

func allHeld(ctx context.Context, backend Backend) ([]Held, error) {
	var errIntruded, errOrder error
	held, err := query(ctx, backend, func(s *server.Server) (held []Held) {
		var intruded, waiting []event.Event
		intruded, errIntruded = s.Intruded()
		waiting, errOrder = s.HeldForReview().InOrder()
		snapshot := s.Snapshot()
		for i, e := range slices.Concat(intruded, waiting) {
			held = append(held, Held{
				ID: e.ID, Author: snapshot.Author(e.ID), Time: time.UnixMilli(e.Time).UTC().Format(time.RFC3339),
				Entity: e.Entities[0], Also: e.Entities[1:], Kind: e.Kind, Body: e.Body, InHistory: i < len(intruded),
				Rejected: i >= len(intruded) && s.Roster().Rejected(e.ID),
			})
		}
		return held
	})
	return held, errors.Join(err, errIntruded, errOrder)
}

// Accept puts held events into the history, under their own ids and authors.
func (c *Client) Accept(ctx context.Context, ids []event.ID) error {
	_, err := acceptCommand.call(ctx, c, ids)
	return err
}

func (h handlers) accept(ctx context.Context, ids []event.ID) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.AcceptEvents(ids) })
}

// Reject sets held events aside as false. They are kept, and can still be accepted.
func (c *Client) Reject(ctx context.Context, ids []event.ID) error {
	_, err := rejectCommand.call(ctx, c, ids)
	return err
}

func (h handlers) reject(ctx context.Context, ids []event.ID) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.RejectEvents(ids) })
}
