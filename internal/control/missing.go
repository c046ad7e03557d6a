package control

import (
	"context"
	"encoding/json"
	"math"

	"lifeboat/internal/event"
	"lifeboat/internal/server"
)

const missingCommand command[server.Listing, server.Missing] = "/missing"

// Gaps asks for every chart with a gap, and so many of the last holes of each.
func (c *Client) Gaps(ctx context.Context, holes int) (server.Missing, error) {
	return missingCommand.call(ctx, c, server.Listing{PerChart: holes, Most: server.MostHolesListed})
}

// MissingJSON is one answer as the server wrote it, which can be 300 MB. It is the first, unless a position is given.
func (c *Client) MissingJSON(ctx context.Context, from event.Position) (json.RawMessage, error) {
	listing := server.Listing{PerChart: math.MaxInt, Most: server.MostHolesListed, From: from}
	return command[server.Listing, json.RawMessage](missingCommand).call(ctx, c, listing)
}

// Missing asks for every hole as of one moment, however many there are and whatever memory that takes.
func (c *Client) Missing(ctx context.Context) (server.Missing, error) {
	return missingCommand.call(ctx, c, server.Listing{PerChart: math.MaxInt, Most: math.MaxInt})
}

func (h handlers) missing(ctx context.Context, listing server.Listing) (missing server.Missing, err error) {
	err = retry(ctx, func() error {
		snapshot, err := query(ctx, h.backend, (*server.Server).Snapshot)
		if err == nil {
			missing, err = snapshot.ListMissing(listing)
		}
		if err == nil {
			err = MarkInCare(snapshot, missing.Entities)
		}
		return err
	})
	return missing, err
}
