package api

import (
	"io"
	"net/http"
	"time"

	"lifeboat/internal/service/api/reply"
)

// An upload is a request's body of any length. It cuts off only a sender who has stalled.
type upload struct {
	body    io.Reader
	control *http.ResponseController
	err     error // kept, so that a sender who has stalled is waited for only once
}

func newUpload(w http.ResponseWriter, r *http.Request) *upload {
	return &upload{body: r.Body, control: http.NewResponseController(w)}
}

func (u *upload) Read(p []byte) (n int, _ error) {
	if u.err == nil {
		_ = u.control.SetReadDeadline(time.Now().Add(longestStall)) // only a test's recorder has none
		n, u.err = u.body.Read(p)
	}
	return n, u.err
}

// refuse gives the answer to an upload that could not be used. If the upload did not all arrive, that is the reason.
// It reads to the end, since a browser that is still sending would see a broken connection, and not the refusal.
func (u *upload) refuse(reason error) error {
	if _, err := io.Copy(io.Discard, u); err != nil {
		return reply.OfBody(http.StatusBadRequest, err)
	}
	return reason
}
