package bound

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"lifeboat/internal/service/api/reply"
)

// piece is how much of an answer a caller must take within each stall's length.
const piece = 64 << 10

// Readers cuts off a caller that stops reading its answer, so that it does not keep its room for ever.
func Readers(stall time.Duration, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(&impatientWriter{ResponseWriter: w, stall: stall}, r)
	})
}

type impatientWriter struct {
	http.ResponseWriter
	stall time.Duration
}

// Unwrap is for http.ResponseController.
func (w *impatientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *impatientWriter) Write(data []byte) (written int, _ error) {
	for part := range slices.Chunk(data, piece) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(w.stall)) // only a test's recorder has none
		n, err := w.ResponseWriter.Write(part)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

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
