package api

import (
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/enrolment"
)

const longestCarerRequest = 1 << 20

func (a *api) changeRole(w http.ResponseWriter, r *http.Request) error {
	var in struct {
		Phone string
		Role  *roster.Role
	}
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if in.Role == nil {
		return reply.Errorf(http.StatusBadRequest, `give the "role": carer, reader or holder`)
	}
	return a.act(w, r, func(s *server.Server) error { return s.ChangeRole(in.Phone, *in.Role) })
}

func (a *api) carers(w http.ResponseWriter, r *http.Request) error {
	var names []string
	if err := a.do(r.Context(), func(s *server.Server) { names = s.Roster().CarerNames() }); err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, map[string][]string{"names": names})
}

// addCarers answers with the PINs even if it cannot tell whether the change is safe, since they are never shown again.
func (a *api) addCarers(w http.ResponseWriter, r *http.Request) error {
	var in control.CarerRequest
	if err := reply.DecodeUpTo(w, r, longestCarerRequest, &in); err != nil {
		return err
	}
	added, err := control.AddCarers(in, a.onServer(r))
	if err != nil {
		return err
	}
	if pending, err := control.AwaitSafe(r.Context(), a.host); err != nil || len(pending) > 0 {
		return reply.JSON(w, http.StatusAccepted, added)
	}
	return reply.JSON(w, http.StatusCreated, added)
}

func readCarerList(w http.ResponseWriter, r *http.Request) error {
	text, err := reply.Body(w, r, longestList)
	if err != nil {
		return err
	}
	list, err := enrolment.ReadCarers(text)
	if err == nil {
		err = enrolment.CheckCarers(list.Carers)
	}
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	return reply.JSON(w, http.StatusOK, list)
}

func (a *api) removeCarers(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Names []string }
	if err := reply.DecodeUpTo(w, r, longestCarerRequest, &in); err != nil {
		return err
	}
	if len(in.Names) == 0 {
		return reply.Errorf(http.StatusBadRequest, `give the carers' "names"`)
	}
	return a.act(w, r, func(s *server.Server) error { return s.RemoveCarers(in.Names) })
}
