package control

import (
	"context"
	"errors"

	"lifeboat/internal/host/serverhost"
)

const rehearseCommand command[struct{}, serverhost.Rehearsal] = "/rehearse"

// A rehearser is a Backend that is running, and so has phones.
type rehearser interface {
	Rehearse(ctx context.Context) (serverhost.Rehearsal, error)
	Rehearsals() serverhost.Rehearsals
}

// Rehearse has the server rebuild a scratch copy from its phones, and compare. The rehearsal stops if ctx ends.
func (c *Client) Rehearse(ctx context.Context) (serverhost.Rehearsal, error) {
	return rehearseCommand.call(ctx, c, struct{}{})
}

func (h handlers) rehearse(ctx context.Context, _ struct{}) (serverhost.Rehearsal, error) {
	host, running := h.backend.(rehearser)
	if !running {
		return serverhost.Rehearsal{}, errors.New("a rehearsal needs a running server")
	}
	return host.Rehearse(ctx)
}

func rehearsalsOf(backend Backend) serverhost.Rehearsals {
	if host, running := backend.(rehearser); running {
		return host.Rehearsals()
	}
	return serverhost.Rehearsals{}
}
