package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/token"
)

// lockedDetail goes with a locked server's refusals, so that the console can ask for the kit.
var lockedDetail = map[string]bool{"locked": true}

// require lets through only requests whose token has a role. It logs what operators change.
func (a *api) require(role token.Role, exempt exemptions, next reply.Handler) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := a.host.AwaitKey(r.Context()); err != nil && exempt&whileLocked == 0 {
			return &reply.Error{Status: http.StatusServiceUnavailable, Err: err, Detail: lockedDetail}
		}
		metPhone := a.metPhone.Load() // first, or a phone could come between the two
		who, err := a.authorise(w, r, token.Presented(r), role)
		if err == nil && !metPhone && exempt&beforeAnyPhone == 0 && a.predatesThisRun(r) {
			if err = a.awaitPhone(r.Context()); err == nil { // which may have brought this token's revocation
				who, err = a.authorise(w, r, token.Presented(r), role)
			}
		}
		if err != nil {
			return err
		}
		r = r.WithContext(serverhost.WithCaller(r.Context(), who.Name))
		err = a.untilRevoked(w, r, next)
		if role == token.Operator && r.Method != http.MethodGet {
			// A refusal's words may quote a PIN or a name, and the log is not encrypted.
			a.log.Info("operator's request", "path", r.URL.Path, "token", who.Name, "outcome", outcomeOf(err))
		}
		return err
	}
}

func outcomeOf(err error) string {
	if err == nil {
		return "done"
	}
	return http.StatusText(reply.RefusalOf(err).Status)
}

func (a *api) authorise(w http.ResponseWriter, r *http.Request, secret string, role token.Role) (token.Token, error) {
	if a.host.Shunned(r.Context()) {
		return token.Token{}, reply.Errorf(http.StatusForbidden, "this server has been revoked, or its kit replaced; use the site's own server")
	}
	who, err := a.findToken(r.Context(), secret)
	// A standby or a locked server may wait for weeks, so a browser is asked for the kit and not told to try again.
	if errors.Is(err, errNoRoster) && r.Header.Get("Authorization") == "" && (a.host.Locked() || a.host.Role().Standby != nil) {
		err = token.ErrUnknown
	}
	switch {
	case errors.Is(err, token.ErrUnknown):
		w.Header().Set("WWW-Authenticate", "Bearer")
		refusal := &reply.Error{Status: http.StatusUnauthorized, Err: err}
		if a.host.Locked() && a.host.Role().Standby == nil {
			refusal.Detail = lockedDetail
		}
		return who, refusal
	case err == nil && !who.Role.Allows(role):
		return who, reply.Errorf(http.StatusForbidden, "this needs a token with the role %s, and that one has %s", role, who.Role)
	}
	return who, err
}

func (a *api) session(w http.ResponseWriter, r *http.Request) error {
	who, err := a.authorise(w, r, token.Presented(r), token.Monitor)
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, map[string]any{"name": who.Name, "role": who.Role, "site": a.host.Identity().SiteName})
}

// signIn gives a browser its cookie, for an operator's token or for the kit.
func (a *api) signIn(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Token, Kit string }
	err := reply.Decode(w, r, &in)
	if err == nil && in.Kit != "" {
		in.Token, err = a.tokenForKit(r.Context(), in.Kit)
	}
	if err != nil {
		return err
	}
	who, err := a.authorise(w, r, in.Token, token.Operator)
	if err != nil {
		return err
	}
	if file, _ := a.tokens.Check(in.Token); !file.SignIn {
		// On a full disk the browser keeps the token itself, or nobody could sign in to see what is wrong.
		if own, err := a.tokens.SignInWith(token.HashOf(in.Token), who.Name); err == nil {
			in.Token = own
		}
	}
	a.log.Info("an operator signed in", "token", who.Name, "from", r.RemoteAddr)
	a.logSignIn(who)
	token.Remember(w, in.Token)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) tokenForKit(ctx context.Context, text string) (string, error) {
	if _, err := a.matchKit(text); err != nil {
		return "", err
	}
	signOuts := token.NoRoster
	err := a.withRoster(ctx, func(r *roster.Roster, _ time.Time) {
		if r.Highest() != 0 {
			signOuts = len(r.SignOuts(token.KitSession))
		}
	})
	if err != nil {
		return "", err
	}
	return a.tokens.SignIn(signOuts, a.host.Identity().Cert.Lineage.Changes())
}

// signOut also ends a token that was made for this one browser.
func (a *api) signOut(w http.ResponseWriter, r *http.Request) error {
	secret := token.Presented(r)
	if who, err := a.tokens.Check(secret); err == nil && who.SignIn {
		who.Revoked = true
		if err := a.tokens.Put(who); err != nil {
			return err
		}
	}
	token.Remember(w, "")
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) checkKit(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Kit, Original string }
	err := reply.Decode(w, r, &in)
	if err == nil && in.Original != "" {
		err = checkCopyOf(in.Original, in.Kit)
	} else if err == nil {
		_, err = a.matchKit(in.Kit)
	}
	if err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// matchKit fails unless the text is this site's kit, which unlocks the server if need be. It keeps only the time at which one was last shown.
func (a *api) matchKit(text string) (*kit.Kit, error) {
	k, err := kit.Parse([]byte(text))
	if err != nil {
		return nil, reply.With(http.StatusBadRequest, err)
	}
	if err := k.Matches(a.host.Identity()); err != nil {
		return nil, reply.With(http.StatusForbidden, err)
	}
	if err := a.host.Unlock(k.Dealer().Secrets().KeyOf(a.host.Identity().Cert.Key), "the kit"); err != nil {
		return nil, err
	}
	if err := k.Replaces(a.host.Identity()); err != nil {
		return nil, reply.With(http.StatusForbidden, err)
	}
	return k, folder.NoteKitChecked(a.host.Dir(), time.UnixMilli(a.host.Now().Wall))
}
