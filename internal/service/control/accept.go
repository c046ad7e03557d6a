package control

import (
	"context"
	"fmt"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/model/event"
)

// mostAcceptedAtOnce is the weight of the events that are accepted in one turn of the server's thread. Each is copied several
// times on its way to the disk.
const mostAcceptedAtOnce = 8 << 20

// Accept puts held events into the history, under their own ids and authors.
func (c *Client) Accept(ctx context.Context, ids []event.ID) error {
	_, err := acceptCommand.call(ctx, c, ids)
	return err
}

func (h handlers) accept(ctx context.Context, ids []event.ID) (struct{}, error) {
	return struct{}{}, AcceptInParts(ctx, h.backend, ids, func(accept func(*server.Server) error) error {
		_, err := change(ctx, h.backend, accept)
		return err
	})
}

// AcceptInParts accepts some events, with as many calls of change as it takes to keep each small. It accepts none unless all are
// under review, and each only after those that it may have seen.
func AcceptInParts(ctx context.Context, backend Backend, ids []event.ID, change func(func(*server.Server) error) error) error {
	parts, found, err := partsToAccept(ctx, backend, ids)
	if err == nil && found != len(ids) {
		return change(func(*server.Server) error { return server.NotAllHeld(found, len(ids)) })
	}
	accepted := 0
	for i := 0; i < len(parts) && err == nil; i++ {
		if err = change(func(s *server.Server) error { return s.AcceptEvents(parts[i]) }); err == nil {
			accepted += len(parts[i])
		}
	}
	if err != nil && accepted > 0 {
		return fmt.Errorf("%d of those events were accepted, and the rest are still listed: %w", accepted, err)
	}
	return err
}

// partsToAccept also says how many events the parts have.
func partsToAccept(ctx context.Context, backend Backend, ids []event.ID) (parts [][]event.ID, found int, _ error) {
	agenda, err := query(ctx, backend, func(s *server.Server) review.Agenda { return s.HeldForReview().AgendaOf(ids) })
	if err != nil || agenda.Weight() <= mostAcceptedAtOnce {
		return [][]event.ID{ids}, len(ids), err
	}
	items, err := agenda.InOrder()
	room := 0
	for _, item := range items {
		if room <= 0 {
			parts, room = append(parts, nil), mostAcceptedAtOnce
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], item.ID)
		room -= item.Weight
	}
	return parts, len(items), err
}
