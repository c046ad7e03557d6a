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

// Positions travel in their binary form, and a page at a time: a large site that has only its essentials has three
// million spans, which its server should not have to join.
type Positions struct {
	event.Spans
	pages []event.Spans // more of them, which the reader joins to the rest
}

// MarshalJSON gives a list of strings in base 64.
func (p Positions) MarshalJSON() ([]byte, error) {
	parts := [][]byte{p.Append(nil)}
	for _, page := range p.pages {
		parts = append(parts, page.Append(nil))
	}
	return json.Marshal(parts)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (p *Positions) UnmarshalJSON(text []byte) error {
	var parts [][]byte
	if err := json.Unmarshal(text, &parts); err != nil {
		return err
	}
	sets := make([]event.Spans, len(parts))
	for i, data := range parts {
		if err := sets[i].UnmarshalBinary(data); err != nil {
			return err
		}
	}
	*p = Positions{Spans: event.SpansOf(slices.Concat(sets...)...)}
	return nil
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
	for _, page := range snapshot.Pages() {
		c.Held.pages = append(c.Held.pages, page.Held)
		c.Essential.pages = append(c.Essential.pages, page.Essential)
	}
	return c, nil
}
