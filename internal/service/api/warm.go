package api

import (
	"context"
	"errors"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/control"
)

// warm folds the ward board and the blood list once, so that their first reader need not wait for it.
// It holds off until the rebuild is over, and until there is a token with which anyone could read them.
func (a *api) warm(ctx context.Context, lookEvery time.Duration) {
	for wake.After(ctx, lookEvery) {
		if tokens, _ := control.TokensOf(ctx, a.host); len(tokens.Live) == 0 || !a.rebuilt(ctx) {
			continue
		}
		_, _, errPatients := a.patients.all(ctx, a)
		_, _, errUnits := a.units.all(ctx, a)
		if errors.Join(errPatients, errUnits) == nil {
			return
		}
	}
}

func (a *api) rebuilt(ctx context.Context) (done bool) {
	err := a.peek(ctx, func(s *server.Server) { done = s.Term() != 0 && s.Snapshot().Standing().State != server.Rebuilding })
	return err == nil && done
}
