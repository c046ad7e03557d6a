package control

import (
	"context"

	"lifeboat/internal/core/server"
)

const wardCommand command[wardArgs, struct{}] = "/ward"

type wardArgs struct{ Phone, Ward string }

// ChangeWard has a phone serve another ward or, with none, every ward.
func (c *Client) ChangeWard(ctx context.Context, phone, ward string) error {
	_, err := wardCommand.call(ctx, c, wardArgs{phone, ward})
	return err
}

func (h handlers) changeWard(ctx context.Context, args wardArgs) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.ChangeWard(args.Phone, args.Ward) })
}
