package api

import (
	"bytes"
	"cmp"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/kit"
)

// These routes are the steps of a change of kit, as control/kitchange.go describes them.

func draftKit(w http.ResponseWriter, _ *http.Request) error {
	draft := kit.NewDraft()
	return reply.JSON(w, http.StatusCreated, map[string]any{"draft": draft, "code": draft.Code().String()})
}

func (a *api) pollKit(w http.ResponseWriter, r *http.Request) error {
	code, err := trust.ParseKitCode(r.URL.Query().Get("code"))
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	var poll server.KitPoll
	if err := a.do(r.Context(), func(s *server.Server) { poll = s.PollKit(code) }); err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, poll)
}

func (a *api) issueKit(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Draft *kit.Draft }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if in.Draft == nil {
		return reply.Errorf(http.StatusBadRequest, `give the "draft" that /kit-drafts made`)
	}
	k, err := control.IssueKit(r.Context(), a.host, *in.Draft)
	if err != nil {
		return reply.With(http.StatusUnprocessableEntity, err)
	}
	return reply.JSON(w, http.StatusCreated, map[string]string{"kit": string(k.Marshal()), "page": string(k.Printable())})
}

func (a *api) finishKitChange(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Kit string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	k, err := kit.Parse([]byte(in.Kit))
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	progress, err := control.FinishKitChange(r.Context(), a.host, k)
	if err != nil {
		return reply.With(http.StatusUnprocessableEntity, err)
	}
	if !progress.Done {
		return reply.JSON(w, http.StatusAccepted, progress)
	}
	return reply.JSON(w, http.StatusOK, progress)
}

// checkCopyOf tests a copy of a new kit, such as its retyped page, while the old kit is still the site's.
func checkCopyOf(original, text string) error {
	want, errOriginal := kit.Parse([]byte(original))
	got, err := kit.Parse([]byte(text))
	if err := cmp.Or(errOriginal, err); err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	if !bytes.Equal(got.Marshal(), want.Marshal()) {
		return reply.Errorf(http.StatusUnprocessableEntity, "that is another kit, and not the one that has just been made")
	}
	return nil
}
