package bound

import (
	"context"
	"errors"
	"net/http"
	"time"

	"lifeboat/internal/service/api/reply"
)

// Work ends the context of a request whose answer has not been worked out in time, and answers it with status 503.
func Work(longest time.Duration, next reply.Handler) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		ctx, cancel := context.WithTimeout(r.Context(), longest)
		defer cancel()
		err := next(w, r.WithContext(ctx))
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
			return reply.Errorf(http.StatusServiceUnavailable, "the server gave up on this request after %v; try again shortly", longest)
		}
		return err
	}
}
