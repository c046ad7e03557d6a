package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/sim/check"
)

// expect compares a line's options with what a server, or some phones between them, say now.
func (w *World) expect(l line) error {
	facts, err := w.factsOf(l.subject)
	for _, name := range slices.Sorted(maps.Keys(l.options)) {
		if got := fmt.Sprint(facts[name]); name != "within" && got != l.options[name] {
			err = errors.Join(err, fmt.Errorf("%s is %s", name, got))
		}
	}
	return err
}

func (w *World) factsOf(subject string) (map[string]any, error) {
	if phones, err := scenario.ParseSelector(subject); err == nil {
		var asleep, local, stamped, copied, carried, spread, locked, lockedSpread, converted, seen, silent, readable int
		follow := map[string]bool{}
		for _, n := range phones.List(len(w.phones)) {
			status := w.phones[n].app.engine.Status()
			follow[w.nameOfKit(w.phones[n].app.engine.Roster().Kit())] = true
			if w.phones[n].sleeps() {
				asleep++
			}
			local += status.Local
			stamped += status.Stamped
			copied += status.Copied
			carried += status.Carried
			spread += status.Spread
			readable += w.phones[n].app.engine.RunStore().Holdings().Whole.Len()
			converted += convertedOn(w.phones[n].app.engine)
			shown, unheard := w.phones[n].viewFacts()
			seen, silent = seen+shown, silent+unheard
			for _, it := range w.phones[n].app.engine.Carried().Items() {
				if it.Locked && it.Spread {
					lockedSpread += it.IDs.Len()
				} else if it.Locked {
					locked += it.IDs.Len()
				}
			}
		}
		return map[string]any{
			"local": local, "stamped": stamped, "copied": copied, "carried": carried, "locked": locked, "spread": spread, "locked_spread": lockedSpread,
			"converted": converted, "seen": seen, "silent": silent, "asleep": asleep, "readable": readable,
			"kit": strings.Join(slices.Sorted(maps.Keys(follow)), "+"),
		}, nil
	}
	m := w.machine(subject)
	if m.leader == nil {
		return map[string]any{"spare": m.spare != nil}, nil
	}
	status := m.leader.committed().Status()
	earlier, verdict := m.leader.core.EarlierCheckpoint()
	gaps, err := gapsOf(m.leader.committed().Snapshot())
	history, errHistory := historyOf(m.leader.committed().Snapshot())
	return map[string]any{
		"spare": false, "state": status.State, "events": status.Events, "positions": status.Positions, "missing": status.Missing,
		"unnamed": gaps.Positions.Len(), "unheard": len(status.Unheard), "except": len(status.Except), "review": status.ForReview,
		"term": w.termCount(m.leader.core.Term()), "lines": len(status.Phones), "listed": len(check.Unwrapped(history)),
		"counted": m.leader.core.Snapshot().Counted().Len(), "checkpoint": verdict, "signed_for": earlier.Events,
		"pending": len(status.Pending), "stale": status.Stale, "from_holders": status.FromHolders, "hubs": m.leader.committed().Exposure().Hubs,
		"retired":       countRetired(status),
		"admitted":      m.leader.core.Roster().Admitted().Len(),
		"kit":           w.nameOfKit(m.leader.core.Roster().Kit()),
		"copied_locked": copiedLocked(status),
		"held_acts":     status.HeldActs, "coded": w.Coded() > 0, "phones_needed": m.leader.committed().Exposure().PhonesNeeded, "waiting_for_phones": status.WaitingForPhones,
	}, errors.Join(err, errHistory)
}

func countRetired(status server.Status) (n int) {
	for _, p := range status.Phones {
		if p.Retired {
			n++
		}
	}
	return n
}
