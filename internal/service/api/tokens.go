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

// findToken goes by the roster, so that a token or a revocation holds from the moment that it has come, in every role.
func (a *api) findToken(ctx context.Context, secret string) (token.Token, error) {
	hash := a.tokens.Behind(secret)
	if secret == "" || a.tokens.Revoked(hash) {
		return token.Token{}, token.ErrUnknown
	}
	var who token.Token
	var refusal error
	var onRoster bool
	file, errFile := a.tokens.Find(hash)
	notMadeHere := errors.Is(errFile, token.ErrUnknown)
	mayYetCome := notMadeHere && a.host.GatheringRoster(ctx)
	err := a.withRoster(ctx, func(r *roster.Roster, now time.Time) {
		shared, known := r.Token(hash)
		switch {
		case shared.Revoked:
			refusal = token.ErrUnknown
		case known:
			who, onRoster = token.Token{Name: shared.Name, Role: token.Role(shared.Role)}, true
		case mayYetCome, notMadeHere && r.Highest() == 0:
			refusal = reply.With(http.StatusServiceUnavailable, errNoRoster)
		case errFile != nil:
			refusal = errFile
		case control.FileStands(file, r, now):
			who = file
		default:
			refusal = token.ErrUnknown
		}
	})
	if err == nil && onRoster {
		err = a.checkStoredSignOut(ctx, who.Name, hash)
	}
	if err != nil {
		return token.Token{}, err
	}
	return who, refusal
}

// checkStoredSignOut refuses one of the roster's tokens while a later revocation of its name waits in the folder to be recorded.
func (a *api) checkStoredSignOut(ctx context.Context, name string, hash token.Hash) error {
	request, stored := a.tokens.LatestSignOut(name)
	if !stored {
		return nil
	}
	var suspended bool
	latest := a.host.LatestTime(ctx)
	err := a.withRoster(ctx, func(r *roster.Roster, _ time.Time) { suspended = control.Suspends(request, hash, r, latest) })
	if err == nil && suspended {
		return token.ErrUnknown
	}
	return err
}

// writer is the token of a request that writes.
func (a *api) writer(r *http.Request) (token.Hash, error) {
	secret := token.Presented(r)
	hash := a.tokens.Behind(secret)
	if file, err := a.tokens.Find(hash); err == nil && file.SignIn {
		return hash, a.peek(r.Context(), func(s *server.Server) { s.NoteSignIn(signInOf(file, s.Time())) })
	}
	return hash, nil
}

// signInOf has the roster judge a browser's writes as control.FileStands judges its file, at the given time of the site's.
func signInOf(file token.Token, now time.Time) roster.SignIn {
	in := roster.SignIn{Hash: file.Hash, Name: file.Name}
	if file.SignOuts == token.NoRoster {
		in.Made = now.Add(-time.Since(file.Made)).UnixMilli()
	}
	return in
}

func (a *api) withRoster(ctx context.Context, f func(*roster.Roster, time.Time)) error {
	ctx, cancel := context.WithTimeout(ctx, a.waits.server)
	defer cancel()
	return reply.With(http.StatusServiceUnavailable, a.host.WithRoster(ctx, f))
}

// shareTokens picks up the tokens that were made or revoked while no server was stamping.
func (a *api) shareTokens(ctx context.Context) {
	for wake.After(ctx, shareTokensEvery) {
		_ = control.ShareTokens(ctx, a.host, a.tokens) // it fails while this server is a spare or has no term, and is tried again
	}
}
