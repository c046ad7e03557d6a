package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"

	"lifeboat/internal/host/link"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// KeyPath is where a server gives a locked one the key to its disk.
const KeyPath = "/peer/key"

// KeyHandler answers requests at KeyPath.
func KeyHandler(give func(context.Context, unlock.Request) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request unlock.Request
		body, err := io.ReadAll(io.LimitReader(r.Body, maxClaimSize))
		if err != nil || pack.Decode(body, &request) != nil {
			http.Error(w, "not a server's request for its key", http.StatusBadRequest)
			return
		}
		answer, err := give(r.Context(), request)
		switch {
		case errors.Is(err, unlock.ErrRevoked):
			http.Error(w, err.Error(), http.StatusGone)
		case err != nil:
			http.Error(w, err.Error(), http.StatusForbidden)
		default:
			_, _ = w.Write(answer) // a caller that has gone will ask again
		}
	}
}

// AskKey puts a request to the server at url, and returns its answer.
func AskKey(ctx context.Context, dialer link.Dialer, url string, request unlock.Request) (answer []byte, _ error) {
	dial := func(_ context.Context, network, address string) (net.Conn, error) {
		return dialer.DialTLS(ctx, network, address)
	}
	err := new(path).time(ctx, func(ctx context.Context) error {
		response, err := post(ctx, &http.Transport{DialTLSContext: dial, DisableKeepAlives: true}, url+KeyPath, pack.Encode(request))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		answer, err = io.ReadAll(io.LimitReader(response.Body, maxClaimSize))
		return err
	})
	return answer, err
}

// Introduced gives the address in a claim that a server of the site has posted to Path.
func Introduced(r *http.Request, site trust.Key) (url string, err error) {
	caller, err := open(r.Body, site, unbound)
	if err != nil {
		return "", err
	}
	return link.CleanURL(caller.URL)
}
