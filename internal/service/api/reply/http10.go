package reply

import (
	"bytes"
	"errors"
	"net/http"
	"strconv"
)

// maxHeld is the largest file that is sent in HTTP/1.0.
const maxHeld = 8 << 20

var errNeedsHTTP11 = errors.New("this answer is over 8 MiB, and HTTP/1.0 could not tell you if it were cut short; " +
	"ask in HTTP/1.1, which for nginx is `proxy_http_version 1.1;`")

// WithKnownEnd makes sure that a caller can tell a whole answer from one that was cut short.
//
// In HTTP/1.0, which nginx speaks to its upstream by default, an answer of unknown length ends when the connection
// closes, whether or not it is complete. JSON that is cut does not parse, but a CSV file that is cut looks sound. So in
// HTTP/1.0 any answer but JSON is held back until its length is known, and refused if it is too large to hold.
func WithKnownEnd(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoAtLeast(1, 1) {
			next.ServeHTTP(w, r)
			return
		}
		held := &heldAnswer{ResponseWriter: w}
		defer func() {
			if !held.tooLarge {
				return
			}
			// A handler aborts once a write fails. Nothing has been sent, so the caller can still be told why.
			if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so too
				panic(cause)
			}
			clear(w.Header())
			Handler(refuseHTTP10).ServeHTTP(w, r)
		}()
		next.ServeHTTP(held, r)
		held.send()
	})
}

func refuseHTTP10(http.ResponseWriter, *http.Request) error {
	return With(http.StatusHTTPVersionNotSupported, errNeedsHTTP11)
}

// heldAnswer passes JSON straight on, and keeps any other answer in memory.
type heldAnswer struct {
	http.ResponseWriter
	status   int
	holding  bool
	body     bytes.Buffer
	tooLarge bool
}

func (h *heldAnswer) WriteHeader(status int) {
	if h.status != 0 {
		return
	}
	h.status = status
	h.holding = h.Header().Get("Content-Type") != "application/json"
	if !h.holding {
		h.ResponseWriter.WriteHeader(status)
	}
}

func (h *heldAnswer) Write(p []byte) (int, error) {
	h.WriteHeader(http.StatusOK)
	if !h.holding {
		return h.ResponseWriter.Write(p)
	}
	if h.tooLarge || h.body.Len()+len(p) > maxHeld {
		h.tooLarge = true
		return 0, errNeedsHTTP11
	}
	return h.body.Write(p)
}

// Flush does nothing, since it would send the headers before the length is known.
func (h *heldAnswer) Flush() {}

// Unwrap lets http.ResponseController set deadlines.
func (h *heldAnswer) Unwrap() http.ResponseWriter { return h.ResponseWriter }

func (h *heldAnswer) send() {
	if h.holding && !h.tooLarge {
		h.Header().Set("Content-Length", strconv.Itoa(h.body.Len()))
		h.ResponseWriter.WriteHeader(h.status)
		_, _ = h.body.WriteTo(h.ResponseWriter) // it fails only if the caller has gone
	}
}
