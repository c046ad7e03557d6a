package record

import (
	"encoding/json"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/fhir"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Number reads a field as a number, which may be written as text.
func (r *Record) Number(path string) (n float64, ok bool) { return NumberOf(r.Get(path)) }

// NumberOf reads a value as a number, which may be written as text.
func NumberOf(v gjson.Result) (n float64, ok bool) {
	if v.Type == gjson.Number && math.Abs(v.Num) <= words.LargestNumber {
		return v.Num, true
	}
	written := Text(v)
	if written == "" {
		return 0, false
	}
	n, err := words.ParseNumber(written)
	return n, err == nil
}

// A Record is one line of a chart.
type Record struct {
	ID       event.ID        `json:"id"`
	Position event.Position  `json:"position,omitzero"` // zero until it is stamped
	Kind     string          `json:"kind"`              // as it was meant
	Entities []event.Entity  `json:"entities"`
	Time     int64           `json:"time"` // when it was written, by its author's clock, in Unix milliseconds
	Author   string          `json:"author"`
	Text     phrase.Phrase   `json:"text"`
	Body     json.RawMessage `json:"body,omitempty"`
	Struck   bool            `json:"struck,omitempty"`  // a correction withdrew it
	Missing  bool            `json:"missing,omitempty"` // it is known to exist, but its body is not here

	Entry       *event.Entry               `json:"-"`
	ahead       *event.Place               // where its chain lists it, if that is sooner than its entry says
	Zone        *time.Location             `json:"-"`          // of the times in its line; nil is UTC
	WrongClock  bool                       `json:"-"`          // its author's clock was plainly wrong
	First       bool                       `json:"-" cbor:"-"` // of its chain
	Replaced    History                    `json:"-" cbor:"-"` // the earlier versions of a FHIR dose, oldest first, less any that staff corrected
	Overruled   *Record                    `json:"-" cbor:"-"` // the correction by staff of a FHIR resource, if this only sends that again
	relink      func([]*event.Entry) []int // its site's Relink
	copied      bool                       // its phone's other boots may have been on another device
	unlinked    bool                       // an import has lost what its boot followed
	unheard     []event.Unheard            // what its server had not heard of, if its own Seen cannot say
	boot        int                        // its BootOrder, if its chain has any record that is not stamped
	odd         oddFields
	translation translation
	index       *fieldIndex // while it is read Closely
	Restated    bool        `json:"-"` // another record counts for the same transfusion, or the same reading
	Refiled     string      `json:"-"` // the patient that a split gave it to
	keyed       string      // its band, once worked out
	tied        [2]string   // the bands of a merge, once worked out
	atRead      bool
	at          int64 // the time of care that the body gives, once atRead; zero if it gives none
}

// NewRecord wraps an entry. It leaves Author and Text empty.
func NewRecord(e *event.Entry) *Record {
	r := RecordOf(e)
	return &r
}

// Draft reads a body that is not stored, or not yet, as a record.
func Draft(kind string, body []byte, entities ...event.Entity) *Record {
	return NewRecord(&event.Entry{Event: event.Event{Kind: kind, Body: body, Entities: entities}})
}

// RecordOf is NewRecord, for a caller that allocates many records at once.
func RecordOf(e *event.Entry) Record {
	return Record{
		ID: e.ID, Position: e.Position, Kind: KindOf(e.Kind), Entities: e.Entities, Time: e.Time,
		Body: e.Body, Missing: e.Body == nil, Entry: e,
	}
}

// Field gives the text at the first of the paths that has any. A path is a field's name, or names joined by dots.
func (r *Record) Field(paths ...string) string {
	for _, path := range paths {
		if s := Text(r.Get(path)); s != "" {
			return s
		}
	}
	return ""
}

// Quantity is Field for an amount or a reading, which colleagues must be able to read whatever their script.
func (r *Record) Quantity(path string) string { return words.PlainNumbers(r.Field(path)) }

// Get gives the value at a path in the body, or in its Translation.
func (r *Record) Get(path string) gjson.Result {
	v, isTranslated := r.translated(path)
	if isTranslated {
		return v
	}
	name, _, nested := strings.Cut(path, ".")
	switch named := r.mayName(name); {
	case !named && !nested:
		return v
	case r.index != nil:
		v = r.index.get(path)
	case named:
		v = gjson.GetBytes(r.Body, path)
	}
	if v.Exists() {
		return v
	}
	return r.oddField(path)
}

// WrittenKind is the kind byte for byte.
func (r *Record) WrittenKind() string { return r.Entry.Kind }

// Text reads any JSON value as words.
func Text(v gjson.Result) string { return fhir.Text(v) }

// Ref reads a field as the id of another event. It is zero if the field is not one.
func (r *Record) Ref(path string) event.ID {
	id, _ := RefOf(r.Get(path))
	return id
}

// RefOf reads a value as the id of an event.
func RefOf(v gjson.Result) (id event.ID, ok bool) {
	if s := Text(v); s == "" || id.UnmarshalText([]byte(s)) != nil {
		return event.ID{}, false
	}
	return id, true
}

// Key is the key of the first entity of a type that the record counts for, or empty.
func (r *Record) Key(entityType string) string {
	if entityType == PatientType && r.Refiled != "" {
		return r.Refiled
	}
	return r.WrittenKey(entityType)
}

// WrittenKey is the key of the record's first entity of a type, even if a split has moved the record.
func (r *Record) WrittenKey(entityType string) string {
	for _, e := range r.Entities {
		if TypeOf(e) == entityType {
			return e.Key
		}
	}
	return ""
}

// Stands reports whether the record counts towards state.
func (r *Record) Stands() bool { return !r.Struck && !r.Missing && !r.procedureNotDone() }

// AsWritten gives the start of a value of any form. It is empty only if the value is absent, null or blank.
func AsWritten(v gjson.Result) string {
	const most = 80
	written := strings.TrimSpace(v.String())
	if utf8.RuneCountInString(written) > most {
		return string([]rune(written)[:most]) + "…"
	}
	return written
}
