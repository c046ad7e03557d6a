package usbcopy

import (
	"context"

	"lifeboat/internal/host/link/pipe"
	"lifeboat/internal/host/transport"
)

// ownServer is the address by which a copy knows the server in its own process.
const ownServer = "this process"

// dialer links a mirror to that server. The links end with ctx.
func (k *Keeper) dialer(ctx context.Context) transport.Dialer {
	return func(dialling context.Context, _ string) (transport.Link, error) {
		near, far := pipe.New(ctx, 0)
		if err := k.cfg.Attach(dialling, far); err != nil {
			near.Close()
			return nil, err
		}
		return near, nil
	}
}
