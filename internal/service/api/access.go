package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/access"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/export"
	"lifeboat/internal/storage/token"
)

// logged puts a token's use of a route in the access log.
func (a *api) logged(action access.Action, next reply.Handler) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		ctx, cancel := context.WithTimeout(r.Context(), a.waits.server)
		defer cancel()
		if err := control.LogArrival(ctx, a.backend, action, prefix+r.URL.Path); err != nil {
			return reply.With(http.StatusServiceUnavailable, err)
		}
		return next(w, r)
	}
}

// logSignIn does not hold the operator up, since they may be signing in to a server that does not lead.
func (a *api) logSignIn(who token.Token) {
	ctx := serverhost.WithCaller(context.Background(), who.Name)
	if mirror, is := control.AsMirror(a.backend); is {
		go mirror.LogReadingOfCopy(ctx, access.SignedIn, "console") //nolint:errcheck // whatever they then read is logged, or refused
		return
	}
	go a.peek(ctx, func(s *server.Server) { s.LogAccess(access.SignedIn, event.Entity{}, "console") }) //nolint:errcheck // such a server keeps no log
}

// logExport lets only an operator open every restricted note at once.
func (a *api) logExport(w http.ResponseWriter, r *http.Request, format export.Format) (export.Format, error) {
	reason := r.URL.Query().Get("reason")
	if reason != "" {
		if _, err := a.authorise(w, r, token.Presented(r), token.Operator); err != nil {
			return format, err
		}
	}
	return control.LogExport(format, reason, a.onServer(r))
}

func (a *api) onServer(r *http.Request) control.OnServer {
	return func(f func(*server.Server) error) error { return a.change(r, f) }
}

func (a *api) openNote(w http.ResponseWriter, r *http.Request) error {
	var in control.NoteRequest
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	note, err := control.OpenNote(in, a.onServer(r))
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, note)
}

func (a *api) accessLog(w http.ResponseWriter, r *http.Request) error {
	q, err := accessQuestion(r)
	if err != nil {
		return err
	}
	var answer audit.Answer
	err = afresh(func() (err error) {
		answer, err = audit.Ask(r.Context(), a.backend, q)
		return err
	})
	if err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	return reply.JSON(w, http.StatusOK, answer)
}

func accessQuestion(r *http.Request) (q audit.Question, err error) {
	query := r.URL.Query()
	q.Chart = event.Entity{Type: cmp.Or(query.Get("type"), record.PatientType), Key: query.Get("key")}
	q.Who = query.Get("who")
	for name, into := range map[string]*time.Time{"since": &q.Since, "until": &q.Until} {
		if query.Has(name) && into.UnmarshalText([]byte(query.Get(name))) != nil {
			return q, reply.Errorf(http.StatusBadRequest, "%s must be a time such as 2026-03-01T08:00:00Z", name)
		}
	}
	if query.Has("limit") {
		if q.Limit, err = limit(r, "limit"); err != nil || q.Limit < 1 || q.Limit > audit.MaxLimit {
			return q, reply.Errorf(http.StatusBadRequest, "limit must be from 1 to %d", audit.MaxLimit)
		}
	}
	return q, nil
}
