package api

import (
	"net/http"

	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// savePieces sends the file that keeps the phones' shares of missing records beside the archive.
func (a *api) savePieces(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", `attachment; filename="lifeboat.pieces"`)
	if control.WritePieces(r.Context(), a.host, a.host.Identity().Site, w) != nil {
		panic(http.ErrAbortHandler) // so that part of the file is not taken for all of it
	}
	return nil
}

// checkPieces reads that file back, which is the request's body.
func (a *api) checkPieces(w http.ResponseWriter, r *http.Request) error {
	body := newUpload(w, r)
	unsaved, err := control.CheckPieces(r.Context(), a.host, a.host.Identity().Site, body)
	if err != nil {
		return body.refuse(reply.With(http.StatusUnprocessableEntity, err))
	}
	return reply.JSON(w, http.StatusOK, map[string]int{"unsaved_pieces": unsaved})
}
