package web

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// Paces, in bytes a second for the whole site. A 20 Mbit/s channel carries 2,500,000.
const (
	installPace = 1_000_000 // the phone cannot work until it has the app
	updatePace  = 250_000   // it can
	chunk       = 16 << 10
)

const (
	// installsAtOnce is few, so that each download ends long before a browser gives up on it, and more than one, so
	// that a phone with a weak signal does not hold up the rest.
	installsAtOnce = 4
	// longestQueue is less than the minute for which Safari waits for an answer. A phone that is turned away asks again.
	longestQueue = 45 * time.Second
	// longestStall is how long a phone that has fallen asleep keeps its turn.
	longestStall = 30 * time.Second
)

// A queue sends a large file to a few phones at a time and at a set pace.
type queue struct {
	turns    *semaphore.Weighted
	pace     *rate.Limiter
	patience time.Duration
}

func newQueue(atOnce int64, pace *rate.Limiter, patience time.Duration) *queue {
	return &queue{turns: semaphore.NewWeighted(atOnce), pace: pace, patience: patience}
}

// send sends Brotli, which every browser that can run the app accepts over HTTPS.
func (q *queue) send(w http.ResponseWriter, r *http.Request, module file) {
	if !q.takeTurn(r.Context()) {
		later(w, "Other phones are getting the app.")
		return
	}
	defer q.turns.Release(1)
	describe(w, module)
	w.Header().Set("Content-Encoding", "br")
	q.stream(w, r, bytes.NewReader(module.data))
}

// takeTurn reports whether a turn came in time. If so, the caller must release it.
func (q *queue) takeTurn(ctx context.Context) bool {
	waiting, cancel := context.WithTimeout(ctx, q.patience)
	defer cancel()
	return q.turns.TryAcquire(1) || q.turns.Acquire(waiting, 1) == nil
}

// stream sends a body at the queue's pace. If it stops early, the phone sees that from the Content-Length.
func (q *queue) stream(w http.ResponseWriter, r *http.Request, body io.Reader) {
	part := make([]byte, chunk)
	for {
		n, _ := io.ReadFull(body, part)
		if n == 0 || q.pace.WaitN(r.Context(), n) != nil {
			return
		}
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(longestStall)) // only a test's recorder has none
		if _, err := w.Write(part[:n]); err != nil {
			return
		}
	}
}

func later(w http.ResponseWriter, reason string) {
	w.Header().Set("Retry-After", "120")
	http.Error(w, reason, http.StatusServiceUnavailable)
}
