package record

import (
	"slices"
	"strings"

	"lifeboat/internal/model/event"
)

// The fields of a record that a referral brought from another site.
const (
	FieldOrigin     = "referred_record" // names the original, in the same way at every site
	FieldOriginSite = "referred_from"
	FieldEnds       = "ends" // names the original that the sender has stopped, closed or corrected by this record
)

// Origin names the record at another site that this one is a copy of. It is empty for the site's own records.
func (r *Record) Origin() string { return r.Field(FieldOrigin) }

// Referred gives the other site's record that one of KindReferred holds, and is nil for any other.
func (r *Record) Referred() *Record {
	if r.Kind != KindReferred || !r.Get("record").IsObject() {
		return nil
	}
	inner := Draft(r.Field("kind"), []byte(r.Get("record").Raw))
	inner.Time, inner.Zone = r.At(), r.Zone
	for _, label := range r.Get("units").Array() {
		inner.Entities = append(inner.Entities, event.Entity{Type: UnitType, Key: label.String()})
	}
	return inner
}

// markRepeats marks each copy of an original but the first. Two phones with no server can both take in one referral.
func (h History) markRepeats(struck map[event.ID]bool) {
	if !slices.ContainsFunc(h, func(r *Record) bool { return r.Kind == KindReferralReceived }) {
		return
	}
	met := map[string]bool{}
	for _, r := range h {
		if origin := r.Origin(); origin != "" && met[origin] {
			struck[r.ID] = true
		} else {
			met[origin] = true
		}
	}
}

// Original gives the record that an origin names. One record can bring several facts, whose origins differ by a suffix.
func Original(origin string) string {
	if suffix := strings.IndexAny(origin, "/@"); suffix >= 0 {
		return origin[:suffix]
	}
	return origin
}
