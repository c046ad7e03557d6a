package api

import (
	"net/http"

	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// receive takes in a phone's handover file, which is the request's body.
func (a *api) receive(w http.ResponseWriter, r *http.Request) error {
	received, err := control.Receive(r.Context(), a.host.Dir(), a.host, r.Body, nil)
	if err != nil {
		return reply.With(http.StatusUnprocessableEntity, err)
	}
	return reply.JSON(w, http.StatusOK, received)
}
