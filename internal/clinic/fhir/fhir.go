// Package fhir translates a FHIR R4 resource into the fields of a Lifeboat record. It is the one place that knows where FHIR
// keeps each fact, and the clinical rules read only what it gives.
//
// It keeps these invariants:
//
//  1. The resource is stored as it came, and translated whenever it becomes a record. So it reads the same whichever way
//     it came in, and whichever release stored it.
//  2. A Lifeboat field that the body gives is never overridden.
//  3. Nothing that an order says is dropped or guessed. Its words and its structure are both read. If they disagree, or either
//     is not understood, all of it is given in words, as Unread.
//
// A resource's id, status, intent and meta need no translating. Package record joins the versions of one resource by them.
package fhir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// The fields that only a translation gives.
const (
	Unread     = "unread_timing" // an order's timing, in words, if it was not understood
	Remarks    = "remarks_given" // an order's words that leave its timing as it is, and that whoever gives it must read
	CodedAs    = "coded_as"      // a list of the names that a drug's codings give it, beside its own words
	Request    = "request_id"    // the id of the order that a dose names, which may be that of its own system
	Began      = "began"         // the start of a dose that took some time
	Ended      = "ended"         // and its end
	Performers = "performers"    // a list of those who gave or ordered the care
	SaidDead   = "said_dead"     // "true", or the time at which a Patient is said to have died
	Finding    = "finding"       // what a resource of any other kind says, in words
)

// MayBeResource is true of every body that Translate adds anything to, and is quicker than parsing it.
// Many programs leave out the resourceType, but few other bodies are nested.
func MayBeResource(body []byte) bool {
	return len(body) > 1 && (bytes.IndexByte(body[1:], '{') >= 0 || bytes.IndexByte(body[1:], '[') >= 0) || bytes.Contains(body, []byte(`"resourceType"`)) || bytes.Contains(body, []byte(`"criticality"`))
}

// Translate gives, as a JSON object, the fields that a body keeps in FHIR's way. It is nil if there are none.
// The kind is the record's, and written is its time in Unix milliseconds.
func Translate(kind string, body []byte, written int64) []byte {
	t := translation{members: event.BodyFields(body), fields: map[string]any{}}
	if t.get("resourceType").Exists() {
		t.set("at", t.timeOfCare())
	}
	switch kind {
	case "register":
		t.patient(written)
	case "allergy":
		t.allergy()
	case "drug_order":
		t.request()
	case "drug_dose":
		t.administration()
	case "surgery", "transfusion":
		t.set("procedure", Concept(t.get("code")))
	default:
		t.finding()
	}
	t.annotations()
	if len(t.fields) == 0 {
		return nil
	}
	translated, _ := json.Marshal(t.fields) // they are texts, lists of texts and finite numbers
	return translated
}

// A translation is a resource, and the fields that have been found in it so far.
type translation struct {
	members map[string]gjson.Result // by their plain names
	fields  map[string]any
}

// get gives the value at a path, whose first name may be in any case.
func (t translation) get(path string) gjson.Result {
	name, rest, nested := strings.Cut(path, ".")
	v := t.members[event.PlainName(name)]
	if nested {
		return v.Get(rest)
	}
	return v
}

// own gives a Lifeboat field that the body has beside FHIR's, or else what has been found for it.
func (t translation) own(field string) string {
	found, _ := t.fields[field].(string)
	return cmp.Or(found, Text(t.get(field)))
}

// set gives a field its value, unless that is empty or the body has the field already.
func (t translation) set(field string, value any) {
	if value != "" && value != 0.0 && Text(t.get(field)) == "" {
		t.fields[field] = value
	}
}

func (t translation) timeOfCare() string {
	for _, path := range []string{"effectiveDateTime", "effectivePeriod.start", "effectiveInstant", "authoredOn", "performedDateTime", "performedPeriod.start"} {
		if at := strings.TrimSpace(t.get(path).String()); at != "" {
			return at
		}
	}
	return ""
}

// annotations finds what any resource may have: its notes, and who took part.
func (t translation) annotations() {
	t.addNote(t.notes()...)
	if names := append(each(t.get("performer.#.actor.display"), Text), each(t.get("requester.display"), Text)...); len(names) > 0 {
		t.fields[Performers] = names
	}
}

func (t translation) notes() []string {
	if strings.HasPrefix(t.get("meta.tag.0.system").Str, "urn:lifeboat:") { // whose own exports only repeat the record's line there
		return nil
	}
	return each(t.get("note.#.text"), Text)
}

func (t translation) addNote(notes ...string) {
	if more := words.Joined("; ", notes...); more != "" {
		t.fields["note"] = words.Joined("; ", t.own("note"), more)
	}
}

// finding puts an Observation, a DiagnosticReport or the like in words.
func (t translation) finding() {
	if !t.get("resourceType").Exists() {
		return
	}
	subject := ""
	for _, path := range []string{"code", "vaccineCode", "type.0", "description", "category.0", "text"} {
		subject = cmp.Or(subject, Text(t.get(path)))
	}
	parts := each(t.get("component"), func(c gjson.Result) string { return words.Joined(" ", Concept(c.Get("code")), Value(c.Get)) })
	whole := words.Joined(" ", cmp.Or(subject, Concept(t.get("code"))), Value(t.get))
	t.set(Finding, words.Joined(", ", whole, words.Joined(", ", parts...), Text(t.get("conclusion"))))
}
