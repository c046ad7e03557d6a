package record

import (
	"strings"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/fhir"
)

// A translation has the fields that a body keeps in FHIR's way. They come before the body's own of the same name.
type translation struct {
	made   bool
	fields []byte
}

// Translation gives those fields as a JSON object, or nil if there are none.
func (r *Record) Translation() []byte {
	if !r.translation.made {
		r.translation.made = true
		if fhir.MayBeResource(r.Body) {
			r.translation.fields = fhir.Translate(r.Kind, r.Body, r.Time)
		}
	}
	return r.translation.fields
}

// translated gives the value at a path, if the translation has the path's first field.
func (r *Record) translated(path string) (v gjson.Result, has bool) {
	fields := r.Translation()
	if fields == nil {
		return v, false
	}
	name, rest, nested := strings.Cut(path, ".")
	if v = gjson.GetBytes(fields, name); nested {
		return v.Get(rest), v.Exists()
	}
	return v, v.Exists()
}
