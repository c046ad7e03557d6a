package record

import (
	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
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
	return words.Labelled(AtForm.Field, r.Misfit(AtForm))
}

// Misfit gives a field as it was written, if it is not in its form.
func (r *Record) Misfit(f Form) string {
	if v := r.Get(f.Field); v.Exists() && !f.Fits(v) {
		return AsWritten(v)
	}
	return ""
}
