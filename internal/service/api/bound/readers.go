package bound

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

// piece is how much of an answer a caller must take to count as reading.
const piece = 64 << 10

// Stall is how long a caller may take over a piece, while another request needs its room.
const Stall = 30 * time.Second

// Readers cuts off a caller that has stalled, once another request needs the room that it holds. Until then it may be
// slow: the system's buffers take megabytes and then nothing for minutes, so a slow reader looks like a stalled one.
// One that takes nothing for the longest time is cut off in any case, unless that is zero.
func Readers(longest time.Duration, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := &reader{ResponseWriter: w, longest: longest, bulk: Bulk.Claim()}
		defer caller.bulk.Release()
		next.ServeHTTP(caller, r.WithContext(context.WithValue(r.Context(), readerKey{}, caller)))
	})
}

// Hold has a request hold so much of Bulk in all, until it has been answered. It fails as Claim.Raise does. Work that is
// for no request holds nothing.
func Hold(ctx context.Context, bytes int64) error {
	if caller, ok := ctx.Value(readerKey{}).(*reader); ok {
		return caller.bulk.Raise(ctx, bytes)
	}
	return nil
}

type readerKey struct{}

// A reader is a caller that is taking its answer.
type reader struct {
	http.ResponseWriter
	longest time.Duration
	bulk    *Claim // see Hold

	mu    sync.Mutex
	since time.Time // when the piece in hand was offered; zero if there is none
}

// Unwrap is for http.ResponseController.
func (r *reader) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *reader) Write(data []byte) (written int, _ error) {
	defer r.offered(time.Time{})
	for part := range slices.Chunk(data, piece) {
		if r.longest > 0 {
			r.setDeadline(time.Now().Add(r.longest))
		}
		r.offered(time.Now())
		n, err := r.ResponseWriter.Write(part)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (r *reader) offered(at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.since = at
}

// cutIfStalled may be called on any goroutine, and reports whether it did.
func (r *reader) cutIfStalled() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	stalled := !r.since.IsZero() && time.Since(r.since) >= Stall
	if stalled {
		r.setDeadline(time.Now().Add(-time.Second))
	}
	return stalled
}

func (r *reader) setDeadline(at time.Time) {
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(at) // only a test's recorder has none
}
