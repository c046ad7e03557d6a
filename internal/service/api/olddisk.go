package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/storage/token"
)

// A server that has just started cannot tell how old its disk is. Another may have led meanwhile, and revoked a token.

var errNoPhoneYet = errors.New("no phone has reached this server since it started, so it cannot tell whether that token has been revoked; " +
	"open the app on a phone, or use a new token, or sign in again with the kit")

var errNoPhoneWhileFull = errors.New("this server has taken no phone since it started, because it cannot write, so it cannot tell whether that token " +
	"has been revoked; make room on its disk, or use a new token, or the command line")

// predatesThisRun reports whether a request's token may be older than this run of the server.
func (a *api) predatesThisRun(r *http.Request) bool {
	file, err := a.tokens.Find(a.tokens.Behind(token.Presented(r)))
	return err != nil || !file.Made.After(a.began) || file.Made.After(time.Now())
}

// awaitPhone holds a request for a moment, and refuses it if no phone has come by then.
func (a *api) awaitPhone(ctx context.Context) error {
	var behind bool
	err := poll(ctx, a.waits.whole, betweenReads, func() (_ bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, a.waits.server)
		defer cancel()
		behind, err = a.host.MayLackRevocations(ctx)
		return err == nil && !behind, reply.With(http.StatusServiceUnavailable, err)
	})
	switch {
	case err != nil:
		return err
	case behind && a.host.Role().DiskError != "":
		return reply.With(http.StatusServiceUnavailable, errNoPhoneWhileFull)
	case behind:
		return reply.With(http.StatusServiceUnavailable, errNoPhoneYet)
	}
	a.metPhone.Store(true)
	return nil
}
