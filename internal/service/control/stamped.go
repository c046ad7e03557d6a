package control

import (
	"context"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/stretch"
)

const stampedCommand command[stretch.Ranges, stretch.Ranges] = "/stamped"

// Stamped asks which of some writes the server has stamped, up to the first that it lacks in each range. A drill
// needs it for writes whose authors are gone, since nobody is sent their receipts.
func (c *Client) Stamped(ctx context.Context, ids stretch.Ranges) (stretch.Ranges, error) {
	return stampedCommand.call(ctx, c, ids)
}

func (h handlers) stamped(ctx context.Context, ids stretch.Ranges) (stretch.Ranges, error) {
	return query(ctx, h.backend, func(s *server.Server) (stamped stretch.Ranges) {
		for _, r := range ids {
			for counter := r.From; counter <= r.To && s.HasBody(r.At(counter)); counter++ {
				stamped.Add(r.At(counter))
			}
		}
		return stamped
	})
}
