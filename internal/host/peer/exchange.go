package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/model/unlock"
)

// ServeHTTP answers another server's claim with this one's, and begins to watch the caller.
func (w *Watcher) ServeHTTP(rw http.ResponseWriter, r *http.Request) {
	caller, err := open(r.Body, w.cfg.Identity.Site, unbound)
	if err != nil {
		http.Error(rw, err.Error(), http.StatusForbidden)
		return
	}
	if url, err := link.CleanURL(caller.URL); err == nil && caller.Process != w.process {
		w.meet(url, caller.Mirror)
		caller.URL = url
	} else {
		caller = Claim{}
	}
	answer, err := w.answer(r, caller)
	if err != nil {
		http.Error(rw, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = rw.Write(answer) // a caller that has gone will ask again
}

func (w *Watcher) answer(r *http.Request, caller Claim) ([]byte, error) {
	binding, err := link.Binding(r.TLS)
	if err != nil {
		return nil, err
	}
	return seal(w.claim(w.cfg.Standing(r.Context(), caller)), w.cfg.Identity, binding)
}

func (w *Watcher) claim(standing Standing) Claim {
	return Claim{Process: w.process, URL: w.cfg.URL(), Protocol: wire.Version, Machine: w.cfg.Machine, Standing: standing}
}

// ask introduces this server to the one at url, and returns that one's claim.
func (w *Watcher) ask(ctx context.Context, url string, way *path) (claim Claim, _ error) {
	standby := w.cfg.Standby != nil && w.cfg.Standby()
	introduction, err := seal(w.claim(Standing{Standby: standby, Mirror: w.cfg.Mirror}), w.cfg.Identity, unbound)
	if err != nil {
		return Claim{}, err
	}
	err = way.time(ctx, func(ctx context.Context) error {
		response, err := post(ctx, w.transport, url+Path, introduction)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		binding, err := link.Binding(response.TLS)
		if err != nil {
			return err
		}
		claim, err = open(response.Body, w.cfg.Identity.Site, binding)
		return err
	})
	return claim, err
}

// post gives the response only if its status is 200.
func post(ctx context.Context, transport *http.Transport, url string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusGone {
		return nil, unlock.ErrRevoked
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 100))
	return nil, fmt.Errorf("it answered %q", bytes.TrimSpace(reason))
}
