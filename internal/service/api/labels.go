package api

import (
	"context"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/token"
)

// An outside system may use a bag under a label with a code, though it was received under its number alone. The app's form
// asks which bag is meant. Here nobody can be asked, so the write stays as it came, and a note on the number's chart leads
// that bag to it. The bag then leaves the stock, with an alert. Package cases finds any pair that comes another way, a little later.

// matchLabels writes those notes for a write that uses up some bags. They go first, so that no use is stored without its note.
func (a *api) matchLabels(ctx context.Context, by token.Hash, write event.Write, after event.Position) error {
	use := record.Draft(write.Kind, write.Body, write.Entities...)
	if use.Kind != record.KindTransfusion && use.Kind != record.KindBloodDiscard {
		return nil
	}
	for _, label := range use.Units() {
		number, found := blood.BareNumber(label)
		if !found {
			continue
		}
		var names *server.Snapshot
		if err := a.peek(ctx, func(s *server.Server) { names = s.Snapshot() }); err != nil {
			return err
		}
		bags, err := names.Kin(event.Entity{Type: record.UnitType, Key: number})
		if err != nil {
			return err
		}
		if len(bags) == 0 {
			continue
		}
		key, note := blood.LabelNote(bags[0], label)
		if _, err := a.submit(ctx, by, key, note, after); err != nil {
			return err
		}
	}
	return nil
}
