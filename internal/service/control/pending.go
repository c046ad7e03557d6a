package control

import (
	"context"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
)

const awaitSafeCommand command[struct{}, []string] = "/await-safe"

// safePatience is how long connected phones get to take an act, before the operator is told that it is pending.
const safePatience = 3 * time.Second

// AwaitSafe waits a moment for the operators' acts to be safe on the phones, and describes those that are not.
func (c *Client) AwaitSafe(ctx context.Context) ([]string, error) {
	return awaitSafeCommand.call(ctx, c, struct{}{})
}

func (h handlers) awaitSafe(ctx context.Context, _ struct{}) ([]string, error) {
	return AwaitSafe(ctx, h.backend)
}

// AwaitSafe is Client.AwaitSafe for a server in this process.
func AwaitSafe(ctx context.Context, backend Backend) (pending []string, err error) {
	for began := time.Now(); ; {
		var soon bool
		err = backend.Do(ctx, func(s *server.Server) { pending, soon = s.Unsettled() })
		if err != nil || len(pending) == 0 || !soon || time.Since(began) > safePatience || !wake.After(ctx, retryEvery) {
			return pending, err
		}
	}
}
