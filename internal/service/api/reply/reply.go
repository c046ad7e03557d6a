// Package reply is how the API and the first-run server read requests and answer them.
package reply

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// An Error is a refusal with an HTTP status.
type Error struct {
	Status int
	Err    error
	// Detail, if set, is sent beside the message.
	Detail any
}

func (e *Error) Error() string { return e.Err.Error() }

func (e *Error) Unwrap() error { return e.Err }

// With gives an error a status. It keeps nil as nil.
func With(status int, err error) error {
	if err == nil {
		return nil
	}
	return &Error{Status: status, Err: err}
}

// Errorf makes an error with a status.
func Errorf(status int, format string, args ...any) error {
	return With(status, fmt.Errorf(format, args...))
}

// RefusalOf finds how an error is answered. One that has no status is the server's own fault.
func RefusalOf(err error) *Error {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal
	}
	return &Error{Status: http.StatusInternalServerError, Err: err}
}

// A Handler answers a request, or returns the error to answer it with.
type Handler func(http.ResponseWriter, *http.Request) error

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	err := h(w, r)
	if err == nil {
		return
	}
	refusal := RefusalOf(err)
	if refusal.Status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "2")
	}
	_ = JSON(w, refusal.Status, struct { // it only fails if the caller has gone
		Error  string `json:"error"`
		Detail any    `json:"detail,omitempty"`
	}{err.Error(), refusal.Detail})
}

// JSON sends a value. If the value cannot be encoded, nothing has been sent.
func JSON(w http.ResponseWriter, status int, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(text, '\n')) // there is nobody left to tell
	return nil
}

// bodyTime is how long a caller may take to send a request's body.
const bodyTime = time.Minute

// Body reads a request's body, of at most limit bytes.
func Body(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTime)) // only a test's recorder has no deadlines
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, Errorf(http.StatusRequestEntityTooLarge, "the request is too large; the limit is %d bytes", limit)
	}
	return body, OfBody(http.StatusBadRequest, err)
}

// OfBody is With for an error in reading a request's body. A body that stalled may be sound, so its sender is told to try again.
func OfBody(status int, err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return Errorf(http.StatusServiceUnavailable, "the request did not all arrive in time; send it again")
	}
	return With(status, err)
}

// maxRequest is the limit on every request but a write.
const maxRequest = 64 << 10

// Decode reads a small JSON request.
func Decode(w http.ResponseWriter, r *http.Request, into any) error {
	return DecodeUpTo(w, r, maxRequest, into)
}

// DecodeUpTo is Decode for a request that may be larger.
func DecodeUpTo(w http.ResponseWriter, r *http.Request, bytes int64, into any) error {
	body, err := Body(w, r, bytes)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, into); err != nil {
		return Errorf(http.StatusBadRequest, "the request is not the JSON that was expected: %w", err)
	}
	return nil
}
