package record

import (
	"github.com/tidwall/gjson"

	"lifeboat/internal/model/event"
)

// KindXRay is the report of an X-ray.
const KindXRay = "xray_report"

// The fields that a laboratory's result and an X-ray's report share.
const (
	FieldRequest  = "request"  // the id of the task that it answers
	FieldCritical = "critical" // true, or a list of the tests whose results are critical
)

// IsReport reports whether a record is of a kind that can answer a request.
func (r *Record) IsReport() bool { return r.Kind == KindLabs || r.Kind == KindXRay }

// MayBeAwaited reports whether an entry is a result that may raise an alert or end a request, however old it is.
func MayBeAwaited(e *event.Entry) bool {
	kind := KindOf(e.Kind)
	return (kind == KindLabs || kind == KindXRay) && (event.BodyField(e.Body, FieldCritical).Exists() || event.BodyField(e.Body, FieldRequest).Exists())
}

// IsCritical reports whether its author marked a result as one that the ward must be told of.
func (r *Record) IsCritical() bool {
	if !r.IsReport() {
		return false
	}
	mark := r.Get(FieldCritical)
	return mark.Type == gjson.True || mark.IsArray() && len(mark.Array()) > 0
}
