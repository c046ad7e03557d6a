package api

import (
	"context"
	"net/http"
)

// rehearse starts a rehearsal, which may take many minutes. The status has its progress, and then its result.
func (a *api) rehearse(w http.ResponseWriter, r *http.Request) error {
	a.host.StartRehearsal(context.WithoutCancel(r.Context()))
	w.WriteHeader(http.StatusAccepted)
	return nil
}
