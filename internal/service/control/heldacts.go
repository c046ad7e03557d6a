package control

import (
	"context"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

const (
	heldActsCommand command[struct{}, []server.HeldAct] = "/held-acts"
	dismissCommand  command[[]event.Position, struct{}] = "/dismiss"
)

// HeldActs lists the acts of revoked servers that an operator has yet to make again or dismiss.
func (c *Client) HeldActs(ctx context.Context) ([]server.HeldAct, error) {
	return heldActsCommand.call(ctx, c, struct{}{})
}

func (h handlers) heldActs(ctx context.Context, _ struct{}) ([]server.HeldAct, error) {
	return HeldActs(ctx, h.backend)
}

// HeldActs is Client.HeldActs for a server in this process.
func HeldActs(ctx context.Context, backend Backend) ([]server.HeldAct, error) {
	return query(ctx, backend, (*server.Server).HeldActs)
}

// Dismiss drops held acts for good.
func (c *Client) Dismiss(ctx context.Context, ids []event.Position) error {
	_, err := dismissCommand.call(ctx, c, ids)
	return err
}

func (h handlers) dismiss(ctx context.Context, ids []event.Position) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.DismissActs(ids) })
}
