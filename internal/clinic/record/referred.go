package record

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/model/event"
)

// The fields of a record that a referral brought from another site. Such a record is called a copy.
// A field that names a record gives its Identity.
const (
	FieldOrigin      = "referred_record" // names the original, in the same way at every site
	FieldOriginSite  = "referred_from"
	FieldEnds        = "ends"              // names what the sender has stopped, closed or corrected by this record
	FieldSaw         = "referred_saw"      // names the records of its kind that the original's author had seen
	FieldCourse      = "referred_order"    // names the Course that an order, a dose or a stop is part of
	FieldShape       = "referred_shape"    // the shape of the order that a dose was under
	FieldSince       = "referred_since"    // when an offered order began at its sender
	FieldNextDose    = "next_dose"         // on an order that continues one, the time that staff confirmed, or that they cannot tell
	FieldDoubt       = "doubt"             // why the sender could not tell whether an offered order had been given
	FieldReplaced    = "referred_replaced" // the details that a registration took the place of
	FieldHazards     = "referred_hazards"  // the kind of each hazard that a transfusion had, and any decision
	FieldRecorder    = "referred_recorder" // who typed the original in the name of another
	FieldNoPIN       = "referred_no_pin"   // true if its writer gave no PIN
	FieldBehind      = "clock_behind"      // on a cover, the milliseconds by which its sender's clock had been slow
	FieldDisputedAge = "disputed_age"      // on a cover, the ages and births that its sender's records disagree about
	FieldMayBe       = "may_be"            // on a cover or a task, the wristbands of other charts that may be its patient's
	FieldBalanced    = "referred_balanced" // true inside a transfusion or an operation that was in its site's fluid balance
	FieldRestated    = "referred_restated" // true inside a transfusion that another record counts for
	FieldFirst       = "referred_first"    // true on an arrival or a merge that was written on an empty chart
)

// Origin names the record at another site that this one is a copy of. It is empty for the site's own records.
func (r *Record) Origin() string { return r.Field(FieldOrigin) }

// MayBeCopy is true of every copy, and is quicker than reading its Origin.
func MayBeCopy(e *event.Entry) bool { return bytes.Contains(e.Body, []byte(FieldOrigin)) }

// Original gives the record that an origin names. One record can bring several facts, whose origins differ by a suffix.
func Original(origin string) string {
	if suffix := strings.IndexAny(origin, "/@"); suffix >= 0 {
		return origin[:suffix]
	}
	return origin
}

// The suffixes of the origins that are not those of a fact.
const (
	Arrival   = "/arrival"   // follows the name of the sender's stay, for a file's details and cover
	Withdrawn = "/withdrawn" // comes between what was taken off a chart and the record that did so
)

// OfFile reports whether an origin is that of a file's details or cover, which are the copy of no one record.
func OfFile(origin string) bool { return strings.HasPrefix(origin[len(Original(origin)):], Arrival) }

// SiteOf gives the part of an origin that names a site.
func SiteOf(origin string) string {
	site, _, _ := strings.Cut(origin, ":")
	return site
}

// Identity is the id of one of the site's own records, and the origin of a copy without what tells its restatements apart.
// A copied registration keeps all of its origin, since it stands for the details of one file, and not for one record.
func (r *Record) Identity() string {
	origin := r.Origin()
	if origin == "" {
		return r.ID.String()
	}
	if r.Kind != KindRegister {
		origin, _, _ = strings.Cut(origin, "@")
	}
	return origin
}

// Course names the first of the orders that continue each other from site to site.
func (r *Record) Course() string { return cmp.Or(r.Field(FieldCourse, "continues"), r.ID.String()) }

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

// IsWithdrawal reports whether the record tells that another site has taken one off its chart.
func (r *Record) IsWithdrawal() bool {
	return r.Kind == KindReferred && r.Field("kind") == KindCorrection
}

// heldElsewhere is Held for a copy that could replace or repeat an earlier record. What counts is what its author had seen
// at the other site, and not what was on the chart of whoever took the file in. An arrival in a ward is their own word.
func (r *Record) heldElsewhere(earlier *Record) (held, applies bool) {
	if r.Kind != earlier.Kind || r.Kind != KindTriage && r.Kind != KindDose && r.Kind != KindRegister || r.Origin() == "" || r.Field("ward") != "" {
		return false, false
	}
	return SiteOf(r.Origin()) == SiteOf(earlier.Origin()) || r.SawElsewhere(earlier.Identity()), true
}

// SawElsewhere reports whether a copy says that its author had seen the record with an identity.
func (r *Record) SawElsewhere(identity string) bool {
	return slices.ContainsFunc(r.Get(FieldSaw).Array(), func(seen gjson.Result) bool { return seen.Str == identity })
}

// markRepeats marks each copy of an original but the first, since two phones with no server can both take in one referral.
// It also marks a copy that has come home to its original. An arrival in another ward is no repeat: the ward is this site's word.
func (h History) markRepeats(struck map[event.ID]bool) {
	if !slices.ContainsFunc(h, func(r *Record) bool { return r.Kind == KindReferralReceived }) {
		return
	}
	byID := make(map[event.ID]*Record, len(h))
	for _, r := range h {
		byID[r.ID] = r
	}
	met := map[[3]string]bool{}
	for _, r := range h {
		if origin := r.Origin(); origin != "" {
			name := [3]string{origin, r.Kind, r.Field("ward")}
			if met[name] || r.repeats(byID[idIn(origin)]) {
				struck[r.ID] = true
			}
			met[name] = true
		}
	}
}

// OriginalID is the id of the record that this one is a copy of, or else its own.
func (r *Record) OriginalID() event.ID { return cmp.Or(idIn(Original(r.Origin())), r.ID) }

// HasID reports whether an origin names a record that has some id at its own site.
func HasID(origin string, id event.ID) bool { return idIn(origin) == id }

// idIn gives the id that an original has at its own site. It is zero if the origin has a suffix.
func idIn(origin string) (id event.ID) {
	if _, text, _ := strings.Cut(origin, ":"); origin != Original(origin) || id.UnmarshalText([]byte(text)) != nil {
		return event.ID{}
	}
	return id
}

// repeats reports whether a copy says again what its original does. A triage or a task may, in a later stay.
func (r *Record) repeats(original *Record) bool {
	return original != nil && original.Origin() == "" && original.Kind == r.Kind && r.Kind != KindTriage && r.Kind != KindTask &&
		(r.At() == original.At() || r.At() == original.CareTime())
}
