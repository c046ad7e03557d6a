package clinic

import (
	"bytes"
	"encoding/json"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/model/event"
)

// A Record is one line of a chart.
type Record struct {
	ID       event.ID        `json:"id"`
	Position event.Position  `json:"position,omitzero"` // zero until it is stamped
	Kind     string          `json:"kind"`              // as it was meant
	Entities []event.Entity  `json:"entities"`
	Time     int64           `json:"time"` // when it was written, by its author's clock, in Unix milliseconds
	Author   string          `json:"author"`
	Text     string          `json:"text"`
	Body     json.RawMessage `json:"body,omitempty"`
	Struck   bool            `json:"struck,omitempty"`  // a correction withdrew it
	Missing  bool            `json:"missing,omitempty"` // it is known to exist, but its body is not here

	entry      *event.Entry
	ahead      *event.Place   // where its chain lists it, if that is sooner than its entry says
	zone       *time.Location // of the times in its line; nil is UTC
	wrongClock bool           // its author's clock was plainly wrong
	first      bool           // of its chain
	leading    bool           // it is among its chain's first, which every fold reads
	implied    bool           // it is a tag's record, standing in for a registration
	copied     bool           // its phone's other boots may have been on another device
	unheard    []event.Term   // those that an undated outside write's server had not heard of
	boot       int            // the BootOrder of one that is not stamped
	odd        oddFields      // once searched
	searched   bool
	index      *fieldIndex // while it is read Closely
	refiled    string      // the patient that a split gave it to
	keyed      string      // its band, once worked out
	tied       [2]string   // the bands of a merge, once worked out
	notBefore  int64       // the earliest that a backdated discharge takes effect
	atRead     bool
	at         int64 // the time of care that the body gives, once atRead; zero if it gives none
}

// NewRecord wraps an entry. It leaves Author and Text empty.
func NewRecord(e *event.Entry) *Record {
	r := recordOf(e)
	return &r
}

func recordOf(e *event.Entry) Record {
	return Record{
		ID: e.ID, Position: e.Position, Kind: KindOf(e.Kind), Entities: e.Entities, Time: e.Time,
		Body: e.Body, Missing: e.Body == nil, entry: e,
	}
}

// Field gives the text at the first of the paths that has any. A path is a field's name, or names joined by dots.
func (r *Record) Field(paths ...string) string {
	for _, path := range paths {
		if s := text(r.get(path)); s != "" {
			return s
		}
	}
	return ""
}

func (r *Record) get(path string) gjson.Result {
	var v gjson.Result
	if r.index != nil {
		v = r.index.get(path)
	} else if r.mayHave(path) {
		v = gjson.GetBytes(r.Body, path)
	}
	if v.Exists() {
		return v
	}
	return r.oddField(path)
}

// mayHave is much quicker than parsing, and most fields that a fold asks for are absent. A name may be written with escapes.
func (r *Record) mayHave(path string) bool {
	name, _, _ := strings.Cut(path, ".")
	return bytes.Contains(r.Body, []byte(name)) || bytes.IndexByte(r.Body, '\\') >= 0
}

// WrittenKind is the kind byte for byte.
func (r *Record) WrittenKind() string { return r.entry.Kind }

// text reads any JSON value as words. Of an object it takes what FHIR would display.
func text(v gjson.Result) string {
	switch {
	case v.IsObject():
		return scalar(v.Get("text"))
	case v.IsArray():
		var parts []string
		for _, item := range v.Array() {
			parts = append(parts, scalar(item))
		}
		return joined(" ", parts...)
	}
	return scalar(v)
}

func scalar(v gjson.Result) string {
	if v.Type == gjson.JSON {
		return ""
	}
	return strings.TrimSpace(v.String())
}

// Ref reads a field as the id of another event. It is zero if the field is not one.
func (r *Record) Ref(path string) event.ID {
	id, _ := ref(r.get(path))
	return id
}

func ref(v gjson.Result) (id event.ID, ok bool) {
	if s := text(v); s == "" || id.UnmarshalText([]byte(s)) != nil {
		return event.ID{}, false
	}
	return id, true
}

// Key is the key of the first entity of a type that the record counts for, or empty.
func (r *Record) Key(entityType string) string {
	if entityType == PatientType && r.refiled != "" {
		return r.refiled
	}
	return r.writtenKey(entityType)
}

func (r *Record) writtenKey(entityType string) string {
	for _, e := range r.Entities {
		if TypeOf(e) == entityType {
			return e.Key
		}
	}
	return ""
}

// stands reports whether the record counts towards state.
func (r *Record) stands() bool { return !r.Struck && !r.Missing && !r.procedureNotDone() }
