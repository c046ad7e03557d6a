package control

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/server"
	"lifeboat/internal/serverhost"
)

const coverageCommand command[struct{}, Coverage] = "/coverage"

// Coverage is exactly which positions a server has. It is a lighter question than Status, for asking often.
type Coverage struct {
	State           server.State
	Term            event.Term // zero while it is not stamping
	Events, Missing int
	Held            Positions // verified, durable and readable
	Essential       Positions // held, or named and not of an essential kind
}

// Positions travel in their binary form, since thin coverage can have a hundred thousand spans.
type Positions struct{ event.Spans }

// MarshalJSON gives a string in base 64.
func (p Positions) MarshalJSON() ([]byte, error) { return json.Marshal(p.Append(nil)) }

// UnmarshalJSON reads what MarshalJSON wrote.
func (p *Positions) UnmarshalJSON(text []byte) error {
	var data []byte
	if err := json.Unmarshal(text, &data); err != nil {
		return err
	}
	return p.UnmarshalBinary(data)
}

// Coverage asks what the server has. A spare answers with what it has copied.
func (c *Client) Coverage(ctx context.Context) (Coverage, error) {
	return coverageCommand.call(ctx, c, struct{}{})
}

func (h handlers) coverage(ctx context.Context, _ struct{}) (c Coverage, err error) {
	snapshot, err := query(ctx, h.backend, func(s *server.Server) *server.Snapshot {
		c.Term = s.Term()
		return s.Snapshot()
	})
	if errors.Is(err, serverhost.ErrSpare) {
		if copied := h.backend.Role().Copy; copied != nil {
			c.Held.Spans, c.Essential.Spans = copied.Bodies, copied.Bodies
		}
		c.State = Spare
		return c, nil
	} else if err != nil {
		return c, err
	}
	c.State, c.Missing, c.Events = snapshot.Standing().State, snapshot.Standing().Missing, snapshot.Events()
	var held, essential []event.Spans
	for _, page := range snapshot.Pages() {
		held, essential = append(held, page.Held), append(essential, page.Essential)
	}
	c.Held, c.Essential = joined(held), joined(essential)
	return c, nil
}

// joined allocates once, since a large site that has only its essentials has a million spans.
func joined(sets []event.Spans) Positions { return Positions{event.SpansOf(slices.Concat(sets...)...)} }
