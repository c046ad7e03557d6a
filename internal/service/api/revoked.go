package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/storage/token"
)

// A request can outlast its token: an export or an upload may take minutes, and a reader of the feed waits for changes.

const (
	// recheckEvery is how soon such a request ends, if its token's revocation comes from another server.
	recheckEvery = time.Second
	// betweenChecks is the most bytes that are sent for one look at the folder, where this server's revocations are stored.
	betweenChecks = 64 << 10
)

// untilRevoked serves a request for as long as its token lasts. An answer that has begun by then is broken off.
func (a *api) untilRevoked(w http.ResponseWriter, r *http.Request, next reply.Handler) error {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	secret := token.Presented(r)
	hash := a.tokens.Behind(secret)
	check := func() error {
		if a.tokens.Revoked(hash) {
			cancel(token.ErrUnknown)
		}
		if cause := context.Cause(ctx); errors.Is(cause, token.ErrUnknown) {
			return cause
		}
		return nil
	}
	go a.watchToken(ctx, secret, r.Method == http.MethodGet, cancel)

	answer := &checkedAnswer{ResponseWriter: w, check: check}
	r = r.WithContext(ctx)
	r.Body = checkedBody{ReadCloser: r.Body, check: check}
	err := next(answer, r)
	switch {
	case !answer.cut.Load() && (err == nil || check() == nil):
		return err
	case answer.begun.Load():
		panic(http.ErrAbortHandler) // so that part of an answer is not taken for all of it
	}
	clear(w.Header())
	w.Header().Set("WWW-Authenticate", "Bearer")
	return reply.With(http.StatusUnauthorized, token.ErrUnknown)
}

// watchToken cancels a request once its token is no good. A change of kit ends the sign-in that asked for it, so only reads end with that.
func (a *api) watchToken(ctx context.Context, secret string, reads bool, cancel context.CancelCauseFunc) {
	kit := a.host.Identity().Cert.Lineage
	for wake.After(ctx, recheckEvery) {
		if _, err := a.findToken(ctx, secret); errors.Is(err, token.ErrUnknown) && (reads || a.host.Identity().Cert.Lineage == kit) {
			cancel(token.ErrUnknown)
		}
	}
}

// A checkedAnswer sends nothing once its check has failed.
type checkedAnswer struct {
	http.ResponseWriter
	check      func() error
	begun, cut atomic.Bool
}

// Unwrap is for http.ResponseController.
func (c *checkedAnswer) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c *checkedAnswer) proceed() error {
	err := c.check()
	if err != nil {
		c.cut.Store(true)
	} else {
		c.begun.Store(true)
	}
	return err
}

func (c *checkedAnswer) WriteHeader(status int) {
	if c.proceed() == nil {
		c.ResponseWriter.WriteHeader(status)
	}
}

func (c *checkedAnswer) Flush() {
	if c.proceed() == nil {
		_ = http.NewResponseController(c.ResponseWriter).Flush() // the next write finds that the caller has gone
	}
}

func (c *checkedAnswer) Write(data []byte) (written int, _ error) {
	for part := range slices.Chunk(data, betweenChecks) {
		if err := c.proceed(); err != nil {
			return written, err
		}
		n, err := c.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// A checkedBody gives nothing more once its check has failed.
type checkedBody struct {
	io.ReadCloser
	check func() error
}

func (c checkedBody) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	if revoked := c.check(); revoked != nil {
		return 0, revoked
	}
	return n, err
}
