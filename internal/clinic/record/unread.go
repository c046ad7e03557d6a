package record

import (
	"bytes"

	"github.com/tidwall/gjson"
)

// A Form is what a field must look like for the fold to read it.
type Form struct {
	Field string
	Fits  func(gjson.Result) bool
}

// AtForm is the form of the time of care, which any kind may give.
var AtForm = Form{"at", IsMoment}

// IsText reports whether a value can be read as words.
func IsText(v gjson.Result) bool { return Text(v) != "" }

// IsFlag reports whether a value is true or false.
func IsFlag(v gjson.Result) bool { return Text(v) == "true" || Text(v) == "false" }

// Gives makes a form's test from a function that reads a value.
func Gives[T any](read func(gjson.Result) (T, bool)) func(gjson.Result) bool {
	return func(v gjson.Result) bool {
		_, ok := read(v)
		return ok
	}
}

// UnreadTime gives the field for the time of care, and its value, if that was not understood.
func (r *Record) UnreadTime() string {
	if written := r.Misfit(AtForm); written != "" {
		return AtForm.Field + " " + written
	}
	if _, stated := r.StatedTime(); stated || !bytes.Contains(r.Body, []byte(`"resourceType"`)) {
		return ""
	}
	for _, path := range fhirTimes {
		if v := r.Get(path); !IsMoment(v) && AsWritten(v) != "" {
			return path + " " + AsWritten(v)
		}
	}
	return ""
}

// Misfit gives a field as it was written, if it is not in its form.
func (r *Record) Misfit(f Form) string {
	if v := r.Get(f.Field); v.Exists() && !f.Fits(v) {
		return AsWritten(v)
	}
	return ""
}
