package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/storage/token"
)

// A receipt says how far a write has got. Sending the write again with the same key asks again.
type receipt struct {
	ID       event.ID       `json:"id"`
	Position event.Position `json:"position"`
	State    event.State    `json:"state"`
	Copies   int            `json:"copies"` // on phones
	Done     bool           `json:"done"`
	// ReadAs has the fields that a FHIR body was translated into, so that its sender sees at once what was not understood.
	ReadAs json.RawMessage `json:"read_as,omitempty"`
}

func (a *api) write(w http.ResponseWriter, r *http.Request) error {
	key, write, err := parseWrite(w, r)
	if err != nil {
		return err
	}
	after, err := parseAfter(r)
	if err != nil {
		return err
	}
	by, err := a.writer(r)
	if err != nil {
		return err
	}
	if err := a.matchLabels(r.Context(), by, write, after); err != nil {
		return err
	}
	id, err := a.submit(r.Context(), by, key, write, after)
	if err != nil {
		return err
	}
	got, err := a.awaitCopies(r.Context(), id)
	got.ReadAs = translationOf(write)
	switch {
	case err != nil:
		return err
	case got.State == "":
		return reply.Errorf(http.StatusServiceUnavailable, "the server no longer holds the write; send it again with the same key")
	case got.Done:
		return reply.JSON(w, http.StatusCreated, got)
	}
	return reply.JSON(w, http.StatusAccepted, got)
}

func translationOf(write event.Write) json.RawMessage {
	r := record.Draft(write.Kind, write.Body)
	r.Time = time.Now().UnixMilli()
	return r.Translation()
}

func parseWrite(w http.ResponseWriter, r *http.Request) (key string, write event.Write, err error) {
	body, err := reply.Body(w, r, event.MaxLine)
	if err != nil {
		return "", write, err
	}
	write, err = event.ParseWrite(body)
	if errors.Is(err, event.ErrTooLarge) {
		return "", write, reply.With(http.StatusRequestEntityTooLarge, err)
	}
	if err != nil {
		return "", write, reply.With(http.StatusBadRequest, err)
	}
	key = cmp.Or(r.Header.Get("Idempotency-Key"), write.Form)
	if key == "" || len(key) > event.MaxName {
		err = reply.Errorf(http.StatusBadRequest,
			"a write needs an Idempotency-Key header of at most %d bytes, such as a UUID, so that a retry is not a second event", event.MaxName)
	}
	return key, write, err
}

// afterHeader carries the position of the caller's last write. It keeps the caller's order while two servers lead.
const afterHeader = "Lifeboat-After"

func parseAfter(r *http.Request) (after event.Position, err error) {
	if text := r.Header.Get(afterHeader); text != "" {
		err = after.UnmarshalText([]byte(text))
	}
	return after, reply.With(http.StatusBadRequest, err)
}

// submit waits briefly for a server that has not opened its term.
func (a *api) submit(ctx context.Context, by token.Hash, key string, write event.Write, after event.Position) (id event.ID, _ error) {
	var refusal error
	err := poll(ctx, a.waits.whole, betweenReads, func() (bool, error) {
		err := a.do(ctx, func(s *server.Server) {
			refusal = s.StampAfter(after)
			if refusal == nil {
				id, refusal = s.SubmitAs(by, key, write)
			}
		})
		return !errors.Is(refusal, server.ErrNotStamping) && !errors.Is(refusal, terms.ErrPositionAhead), err
	})
	if errors.Is(refusal, terms.ErrForeignPosition) {
		return id, reply.Errorf(http.StatusBadRequest, "%s is not a position of this site: %v", afterHeader, refusal)
	}
	if errors.Is(refusal, restricted.ErrRefused) {
		return id, reply.With(http.StatusBadRequest, refusal)
	}
	if errors.Is(refusal, server.ErrKeyReused) {
		return id, reply.With(http.StatusUnprocessableEntity, refusal)
	}
	return id, cmp.Or(err, reply.With(http.StatusServiceUnavailable, refusal))
}

// awaitCopies waits until the write is safe or, in a site too small for that, is on every phone.
func (a *api) awaitCopies(ctx context.Context, id event.ID) (receipt, error) {
	got := receipt{ID: id}
	err := poll(ctx, a.waits.safe, betweenLooks, func() (bool, error) {
		phones := 0
		err := a.peek(ctx, func(s *server.Server) {
			got.State, got.Position, got.Copies = s.WriteState(id)
			for _, m := range s.Roster().Members() {
				if !m.Revoked && !m.WrittenOff {
					phones++
				}
			}
		})
		got.Done = got.State == event.Safe
		return got.Done || got.Copies >= phones, err
	})
	if err != nil {
		return got, err
	}
	return got, a.settle(ctx)
}
