package stays

import (
	"slices"

	"lifeboat/internal/clinic/record"
)

// outlasts reports whether care was still open on its own wristband when somebody discharged another, not knowing that the
// two were one patient's. Merging the wristbands afterwards must not end that care in silence.
// A wristband with no registration, move or discharge is more likely a mistyped number, and mayBeReturn judges it.
func (c *Chart) outlasts(r, discharge *record.Record) bool {
	if discharge == nil || c.IsAbout(discharge, r.Band()) || !c.hasLandmark(r.Band()) || c.names.filed[r] != nil {
		return false
	}
	if !showsPresence(r) || !slices.Contains(Kinds, r.Kind) {
		return false
	}
	ends := func(own *record.Record) bool {
		return c.IsAbout(own, r.Band()) && (!c.after(r, own) || c.names.named(r) != nil && c.knew(r, own))
	}
	// A discharge of the record's own wristband that ended no stay is among the disputes.
	return !slices.ContainsFunc(record.Tail(c.disputes, record.LeastReach), func(d dispute) bool { return ends(d.discharge) })
}

// hasLandmark reports whether a wristband has a registration, a move or a discharge of its own. A filing gives it none.
func (c *Chart) hasLandmark(band string) bool {
	if c.landmarked == nil {
		c.landmarked = map[string]bool{}
		for _, r := range c.history.Of(record.KindRegister, record.KindMove, record.KindDischarge) {
			c.landmarked[r.Band()] = true
		}
	}
	return c.landmarked[band]
}

// claimForEachWearer keeps a wristband that may be on several people on the board of each ward that has registered it in
// this stay, until a move follows that registration. A later registration may be of the other person, so it replaces none.
func (c *Chart) claimForEachWearer(w *Whereabouts) {
	moves := record.Tail(c.Last().Landmarks.Of(record.KindMove), record.LeastReach)
	for _, r := range record.Tail(c.Last().Landmarks.Of(record.KindRegister), record.LeastReach) {
		moved := slices.ContainsFunc(moves, func(move *record.Record) bool { return c.knew(move, r) })
		if ward := r.Field("ward"); !moved && !SameWard(ward, w.Place.Ward) {
			w.claim(Place{Ward: ward})
		}
	}
}
