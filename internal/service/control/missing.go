package control

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

const missingPath = "/missing"

// Gaps asks for every chart with a gap, and so many of the last holes of each. It does not say who is in care.
func (c *Client) Gaps(ctx context.Context, holes int) (server.Missing, error) {
	query := GapQuery{Listing: server.Listing{PerChart: holes, Most: server.MostHolesListed}, Charts: math.MaxInt}
	return command[GapQuery, server.Missing](missingPath).call(ctx, c, query)
}

// WriteMissing copies one answer as the server writes it, which can be 300 MB. It is the first, unless a position is given.
func (c *Client) WriteMissing(ctx context.Context, w io.Writer, from event.Position) error {
	listing := server.Listing{PerChart: math.MaxInt, Most: server.MostHolesListed, From: from}
	response, err := c.post(ctx, missingPath, GapQuery{Listing: listing, Charts: math.MaxInt, InCare: true})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(w, response.Body); err != nil {
		return fmt.Errorf("the list was cut short: %w; ask again", err)
	}
	return nil
}

// Missing asks for every hole as of one moment, however many there are and whatever memory that takes.
func (c *Client) Missing(ctx context.Context) (server.Missing, error) {
	query := GapQuery{Listing: server.Listing{PerChart: math.MaxInt, Most: math.MaxInt}, Charts: math.MaxInt, InCare: true}
	return command[GapQuery, server.Missing](missingPath).call(ctx, c, query)
}

func (h handlers) missing(w http.ResponseWriter, r *http.Request) {
	var asked GapQuery
	err := json.NewDecoder(r.Body).Decode(&asked)
	if err == nil {
		err = retry(r.Context(), func() error {
			snapshot, err := query(r.Context(), h.backend, (*server.Server).Snapshot)
			if err != nil {
				return err
			}
			return SendGaps(r.Context(), w, snapshot, asked)
		})
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
