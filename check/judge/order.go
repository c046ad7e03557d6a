package judge

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/check/record"
)

var (
	onePerPosition = Claim{3, "a position only ever names one event"}
	keepsPosition  = Claim{3, "an event ends at the position that its client was told, or at an earlier stamp"}
	backToFirst    = Claim{3, "an event that was stamped twice is at its first place, wherever that stamp has survived"}
	positionOrder  = Claim{3, "history is in position order, except to keep a phone's own order, or a record before one that names it"}
	followsNamed   = Claim{3, "an event is listed after those that it names"}
	authorOrder    = Claim{3, "a phone's events are in the order in which it was given them"}
)

func judgePositions(h *history, v *Verdict) {
	names := map[record.Position]string{}
	name := func(p record.Position, id string) {
		if names[p] == "" {
			names[p] = id
		}
		v.hold(onePerPosition, names[p] == id, "%v is %s and %s", p, names[p], id)
	}
	for _, w := range h.writes {
		for _, p := range w.positions {
			name(p, w.id())
		}
	}
	for _, s := range h.from(record.Export, record.Chart, record.ServerDisk) {
		for _, line := range s.Lines {
			name(line.Position, line.ID)
			if w := h.byID[line.ID]; s.Final && w != nil && len(w.positions) > 0 && h.promisedAt(w) != 0 {
				v.hold(keepsPosition, inPlace(w, line.Position), "%v ended at %v", w, line.Position)
			}
		}
	}
}

// inPlace reports whether p is the earliest position that a write was told, or a stamp in a term before it.
// An API write has no receipt on any phone, so its stamps before the safe one may have gone with their servers.
// judgeFirstStamps holds it to those that have not.
func inPlace(w *write, p record.Position) bool {
	if w.Author == "" {
		return p == w.safeAt || p.Term < w.safeAt.Term
	}
	earliest := w.positions[0]
	for _, told := range w.positions {
		if told.Before(earliest) {
			earliest = told
		}
	}
	return p == earliest || p.Term < earliest.Term
}

// judgeFirstStamps knows that a stamp has survived where a view with no gap shows a later one of the same term.
func judgeFirstStamps(h *history, v *Verdict) {
	twice := slices.DeleteFunc(slices.Clone(h.writes), func(w *write) bool { return len(w.positions) < 2 })
	for _, s := range h.from(record.Export, record.Chart) {
		if !s.settled() || s.excuses.writes > 0 {
			continue
		}
		lines, highest := s.byID(), s.highest()
		for _, w := range twice {
			for _, p := range w.positions {
				if line := lines[w.id()]; line != nil && p.Seq < highest[p.Term] {
					v.hold(backToFirst, !p.Before(line.Position), "%v is at %v", w, &line.Position)
				}
			}
		}
	}
}

func judgeOrder(h *history, v *Verdict) {
	var final map[string]int
	if finals := h.finals(); len(finals) > 0 {
		final = finals[0].places()
	}
	for _, s := range h.from(record.Export, record.Chart) {
		judgePositionOrder(s, v, final)
		judgeNamed(s, v)
		judgeAuthorOrder(h, v, authorOrder, s)
	}
}

func judgeAuthorOrder(h *history, v *Verdict, claim Claim, s view) {
	last := map[string]*write{}
	for _, line := range s.Lines {
		w := h.byID[line.ID]
		if w == nil || w.Author == "" {
			continue
		}
		if before := last[w.who]; before != nil {
			v.hold(claim, before.turn <= w.turn, "%v is listed before %v", before, w)
		}
		last[w.who] = w
	}
}

func judgeNamed(s view, v *Verdict) {
	places := s.places()
	for _, line := range s.Lines {
		for _, id := range slices.Concat(line.Replaces, line.Shown) {
			if place, listed := places[id]; listed {
				v.hold(followsNamed, place < places[line.ID], "%s is listed before %s", line.ID, id)
			}
		}
	}
}

// judgePositionOrder allows an event to be early only if one that it is just before is of its phone, or names it or
// a later one of its boot.
// A chart may not show that other event, so only exports are held to this. An incomplete export may have only that event's
// index. It must then list the two events as the final history does, which is itself held to the rule.
func judgePositionOrder(s view, v *Verdict, final map[string]int) {
	if s.Source != record.Export || len(s.Lines) == 0 {
		return
	}
	next := s.Lines[len(s.Lines)-1]                   // the nearest later line that is in its place
	needed := map[string]bool{phoneOf(next.ID): true} // the phones of the lines up to that one
	named := slices.Concat(next.Replaces, next.Shown)
	for _, line := range slices.Backward(s.Lines) {
		early := next.Position.Before(line.Position)
		place, lasted := final[line.ID]
		asAtTheEnd := !s.settled() && lasted && place < final[next.ID]
		v.hold(positionOrder, !early || needed[phoneOf(line.ID)] || reaches(named, line.ID) || asAtTheEnd, "%v is listed before %v", &line.Position, &next.Position)
		if !early {
			next = line
			named = nil
			clear(needed)
		}
		needed[phoneOf(line.ID)], named = true, append(append(named, line.Replaces...), line.Shown...)
	}
}

// reaches reports whether any of some ids is one id, or a later one of its boot.
func reaches(ids []string, id string) bool {
	boot := id[:strings.LastIndex(id, "-")+1]
	return slices.ContainsFunc(ids, func(other string) bool {
		return strings.HasPrefix(other, boot) && cmp.Or(len(other)-len(id), strings.Compare(other, id)) >= 0
	})
}

func phoneOf(id string) string {
	phone, _, _ := strings.Cut(id, "-")
	return phone
}
