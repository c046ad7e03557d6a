package api

import (
	"crypto/rand"
	"net/http"
	"sync"

	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/spool"
)

// lastPack is kept until the next is made, since a browser can save a large file only by fetching it.
type lastPack struct {
	mu   sync.Mutex
	id   string
	file *spool.Spool
}

func (a *api) evacuate(w http.ResponseWriter, r *http.Request) error {
	var request control.EvacuationRequest
	if err := reply.Decode(w, r, &request); err != nil {
		return err
	}
	made, pack, err := control.Evacuate(r.Context(), a.backend, a.cases, a.host.Dir(), request)
	if err != nil {
		return referralRefusal(err)
	}
	return reply.JSON(w, http.StatusOK, struct {
		control.Evacuation
		ID string `json:"id"`
	}{made, a.pack.replace(pack)})
}

func (p *lastPack) replace(file *spool.Spool) (id string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file != nil {
		_ = p.file.Discard() // it is a temporary file
	}
	p.id, p.file = rand.Text(), file
	return p.id
}

func (a *api) sendPack(w http.ResponseWriter, r *http.Request) error {
	a.pack.mu.Lock()
	defer a.pack.mu.Unlock()
	if a.pack.file == nil || r.PathValue("id") != a.pack.id {
		return reply.Errorf(http.StatusNotFound, "that pack is gone, since another was made or the server restarted; pack the patients again")
	}
	w.Header().Set("Content-Type", "application/zip")
	w.Header().Set("Content-Disposition", `attachment; filename="lifeboat-evacuation.zip"`)
	if a.pack.file.CopyTo(w) != nil {
		panic(http.ErrAbortHandler) // so that part of a pack is not taken for all of it
	}
	return nil
}
