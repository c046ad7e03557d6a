package control

import (
	"context"
	"encoding/json"
	"math"

	"lifeboat/internal/server"
)

const (
	missingCommand command[struct{}, server.Missing] = "/missing"
	gapsCommand    command[int, Gaps]                = "/gaps"
)

// Gaps is server.Missing with the totals that its lists may have been cut short of.
type Gaps struct {
	server.Missing
	Charts   int         `json:"charts"`
	Entities []ChartGaps `json:"entities"`
}

// ChartGaps is some of what one chart lacks, and how much it lacks in all.
type ChartGaps struct {
	server.EntityGaps
	Missing int `json:"missing"`
}

// Abridge keeps so many of the first charts, and so many of the last holes of each.
func Abridge(missing server.Missing, charts, holes int) Gaps {
	list := Gaps{Missing: missing, Charts: len(missing.Entities), Entities: []ChartGaps{}}
	for _, gaps := range missing.Entities[:min(charts, list.Charts)] {
		n := len(gaps.Entries)
		gaps.Entries = gaps.Entries[max(n-holes, 0):]
		list.Entities = append(list.Entities, ChartGaps{gaps, n})
	}
	return list
}

// Missing asks for the known gaps.
func (c *Client) Missing(ctx context.Context) (server.Missing, error) {
	return missingCommand.call(ctx, c, struct{}{})
}

// MissingJSON is Missing as the server wrote it, which in mid-rebuild can be 100 MB.
func (c *Client) MissingJSON(ctx context.Context) (json.RawMessage, error) {
	return command[struct{}, json.RawMessage](missingCommand).call(ctx, c, struct{}{})
}

func (h handlers) missing(ctx context.Context, _ struct{}) (missing server.Missing, err error) {
	err = retry(ctx, func() error {
		snapshot, err := query(ctx, h.backend, (*server.Server).Snapshot)
		if err == nil {
			missing, err = snapshot.Missing()
		}
		return err
	})
	return missing, err
}

// Gaps asks for every chart with a gap, and so many of the last holes of each.
func (c *Client) Gaps(ctx context.Context, holes int) (Gaps, error) {
	return gapsCommand.call(ctx, c, holes)
}

func (h handlers) gaps(ctx context.Context, holes int) (Gaps, error) {
	missing, err := h.missing(ctx, struct{}{})
	return Abridge(missing, math.MaxInt, max(holes, 0)), err
}
