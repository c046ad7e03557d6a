package api

import (
	"net/http"

	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// receive takes in a phone's handover file, which is the request's body.
func (a *api) receive(w http.ResponseWriter, r *http.Request) error {
	body := newUpload(w, r)
	received, err := control.Receive(r.Context(), a.host.Dir(), a.host, body, nil)
	if err != nil {
		return body.refuse(reply.With(http.StatusUnprocessableEntity, err))
	}
	return reply.JSON(w, http.StatusOK, received)
}
