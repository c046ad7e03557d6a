package control

import (
	"context"

	"lifeboat/internal/core/server"
)

const retireCommand command[string, struct{}] = "/retire"

// Retire has a phone's duty moved to others, after which it erases itself.
func (c *Client) Retire(ctx context.Context, name string) error {
	_, err := retireCommand.call(ctx, c, name)
	return err
}

func (h handlers) retire(ctx context.Context, name string) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.Retire(name) })
}
