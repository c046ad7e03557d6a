package main

import (
	"fmt"
	"log/slog"
	"slices"

	"lifeboat/internal/core/phone"
)

// settleRefused dismisses the refused writes that have the given ids, and logs the others, which keep a phone from
// retiring. It dismisses none if an id is not of a refused write.
func settleRefused(engine *phone.Phone, dismiss []string, log *slog.Logger) error {
	refused := engine.Refused()
	for _, id := range dismiss {
		if !slices.ContainsFunc(refused, func(w phone.Pending) bool { return w.ID.String() == id && w.Verdict.Final() }) {
			return fmt.Errorf("--dismiss %q is not the id of a refused write on this phone; one that is held for review cannot be dismissed", id)
		}
	}
	for _, w := range refused {
		switch {
		case slices.Contains(dismiss, w.Event.ID.String()):
			engine.Dismiss(w.Event.ID)
		case w.Verdict == phone.Held:
			log.Warn("a write is held for review; this phone keeps it until an operator accepts or rejects it", "id", w.ID)
		case w.Verdict == phone.Rejected && !w.Dismissed:
			log.Warn("a write was rejected under review; run with --dismiss ID once that is dealt with", "id", w.ID)
		case !w.Dismissed:
			log.Warn("a refused write is only on this phone; record it again, and then run with --dismiss ID", "id", w.Event.ID, "reason", w.Reason)
		}
	}
	return nil
}
