package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/token"
)

const shareTokensEvery = time.Second

var errNoRoster = errors.New("no phone has brought this server the site's tokens yet; try again shortly")

// findToken asks the roster first, so that a token or a revocation holds from the moment that a phone has brought it.
func (a *api) findToken(ctx context.Context, secret string) (token.Token, error) {
	hash := token.HashOf(secret)
	var shared roster.Token
	var known, blank bool
	_ = a.peek(ctx, func(s *server.Server) { // a spare has only its folder to go by
		shared, known = s.Roster().Token(hash)
		blank = s.Roster().Highest() == 0
	})
	switch {
	case shared.Revoked || a.tokens.Revoked(hash):
		return token.Token{}, token.ErrUnknown
	case known:
		return token.Token{Name: shared.Name, Role: token.Role(shared.Role)}, nil
	}
	who, err := a.tokens.Check(secret)
	if blank && secret != "" && errors.Is(err, token.ErrUnknown) {
		return who, reply.With(http.StatusServiceUnavailable, errNoRoster)
	}
	return who, err
}

// shareTokens picks up the tokens that were made or revoked while no server was stamping.
func (a *api) shareTokens(ctx context.Context) {
	for wake.After(ctx, shareTokensEvery) {
		_ = control.ShareTokens(ctx, a.host, a.tokens) // it fails while this server is a spare or has no term, and is tried again
	}
}
