package judge

import (
	"slices"

	"lifeboat/internal/model/event"
)

// checkGaps is the promise that nothing is hidden: the list of gaps has all that can be known, and is true.
func (t *trial) checkGaps() {
	var all, named []event.Span
	for _, gap := range t.Gaps {
		all = append(all, gap.Span)
		if len(gap.Entities) > 0 {
			named = append(named, gap.Span)
		}
		t.checkGap(gap)
	}
	listed := event.SpansOf(all...)
	t.MissingListed = listed.Len()
	if counted := t.Status.Missing + t.MissingPictures; t.MissingListed != counted {
		t.fault(&t.FalseClaims, "the status counts %d missing, but the list has %d", counted, t.MissingListed)
	}
	if pictures := t.picturesIn(listed); t.MissingPictures > pictures {
		t.fault(&t.FalseClaims, "the status counts %d missing pictures, but only %d of the gaps are pictures", t.MissingPictures, pictures)
	}
	for _, s := range listed.Intersect(t.present) {
		t.fault(&t.FalseClaims, "%s to %d are listed as missing, but are in the export", s.First(), s.To)
	}
	if t.Status.State == rebuilding { // it does not yet claim to know its gaps
		return
	}
	for p, n := range t.Stamps.within(t.knowable().Minus(t.present).Minus(listed)) {
		if !t.recovered(n) {
			t.fault(&t.FalseClaims, "line %d is missing from %s, and is not listed", t.line(n), p)
		}
	}
	t.checkIndexedGaps(listed, event.SpansOf(named...))
}

// picturesIn counts those of some positions at which the phones wrote pictures.
func (t *trial) picturesIn(set event.Spans) (count int) {
	for _, n := range t.Stamps.within(set) {
		if slices.Contains(t.Pictures, t.Writes[n].Line) {
			count++
		}
	}
	return count
}

// knowable is the positions that a server can tell exist. They are dense, so one proves all before it.
func (t *trial) knowable() event.Spans {
	var spans []event.Span
	for _, s := range slices.Concat(t.reachable.Index, t.Fetched, t.present) {
		spans = append(spans, event.Span{Term: s.Term, From: 1, To: s.To})
	}
	return event.SpansOf(spans...)
}

// checkGap holds what the list says of some positions against the writes that had them.
func (t *trial) checkGap(gap Gap) {
	if len(gap.Entities) == 0 {
		return
	}
	said := map[int32]bool{}
	for _, e := range gap.Entities {
		said[t.Entities[e]] = true
	}
	for p, n := range t.Stamps.within(event.Spans{gap.Span}) {
		truth := t.entitiesOf(n)
		wrong := slices.ContainsFunc(truth, func(e int32) bool { return !said[e] })
		if gap.Span.Len() == 1 {
			wrong = wrong || len(said) != len(truth) || gap.ID.Counter != 0 && t.find(gap.ID) != n
		}
		if wrong {
			t.fault(&t.FalseClaims, "the gap at %s is line %d, but is listed as %s of %v", p, t.line(n), gap.ID, gap.Entities)
		}
	}
}

// checkIndexedGaps is for the gaps whose index a reachable phone has: those can be named, and perhaps filled.
func (t *trial) checkIndexedGaps(listed, named event.Spans) {
	for p, n := range t.Stamps.within(listed.Intersect(t.reachable.Index).Minus(t.present)) {
		if t.recovered(n) {
			t.fault(&t.FalseClaims, "%s is listed as missing, though its event is at %s", p, t.exported[n])
		} else if !named.Has(p) {
			t.fault(&t.FalseClaims, "the gap at %s is listed with no entity, though a phone has its index", p)
		}
	}
}
