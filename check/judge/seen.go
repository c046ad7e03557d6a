package judge

import (
	"slices"

	"lifeboat/check/record"
)

var (
	stampedAfterSeen = Claim{3, "a write is stamped after every stamp that was on its phone's disk"}
	followsSeen      = Claim{3, "an event follows all that was on its phone's disk, if that stamp is recovered"}
)

// judgeSeen takes what an author had seen from its disk, and not from what its events say of themselves.
func judgeSeen(h *history, v *Verdict) {
	for _, disk := range h.from(record.PhoneDisk) {
		seen := slices.DeleteFunc(slices.Clone(disk.Lines), func(held *record.Line) bool { return held.Author == disk.Of && !h.wasTold(held) })
		later := slices.DeleteFunc(slices.Clone(h.writes), func(w *write) bool { return w.who != disk.Of || w.sentAt <= disk.at })
		judgeStampsAfter(seen, later, v)
		for _, final := range h.finals() {
			judgePlacesAfter(seen, later, final, v)
		}
	}
}

// wasTold reports whether a line's position is one that its client was told. A phone's export makes up positions for
// its own writes that are not stamped.
func (h *history) wasTold(line *record.Line) bool {
	w := h.byID[line.ID]
	return w != nil && slices.Contains(w.positions, line.Position)
}

func judgeStampsAfter(seen []*record.Line, later []*write, v *Verdict) {
	var highest record.Position
	for _, held := range seen {
		if highest.Before(held.Position) {
			highest = held.Position
		}
	}
	for _, w := range later {
		for _, p := range w.positions {
			v.hold(stampedAfterSeen, highest.Before(p), "%v had seen %v", w, highest)
		}
	}
}

func judgePlacesAfter(seen []*record.Line, later []*write, final view, v *Verdict) {
	place := final.places()
	last := -1
	for _, held := range seen {
		if at, listed := place[held.ID]; listed && !held.Position.Before(final.Lines[at].Position) {
			last = max(last, at)
		}
	}
	for _, w := range later {
		if at, listed := place[w.id()]; listed && last >= 0 {
			v.hold(followsSeen, at > last, "%v is listed before %v", w, final.Lines[last].ID)
		}
	}
}
