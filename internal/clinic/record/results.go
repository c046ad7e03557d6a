package record

import (
	"slices"
	"strings"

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

// IsCritical reports whether its author marked a result as one that the ward must be told of. Any mark does but a plain no.
func (r *Record) IsCritical() bool {
	return r.IsReport() && slices.ContainsFunc(r.Get(FieldCritical).Array(), func(mark gjson.Result) bool {
		return !says(mark, "", "false", "no", "n", "none", "0", "{}")
	})
}

// CriticalTests gives the tests that a critical result's mark names, if it names any.
func (r *Record) CriticalTests() (tests []string) {
	for _, mark := range Head(r.Get(FieldCritical).Array(), LeastReach) {
		if !says(mark, "true", "yes", "y", "1") {
			tests = append(tests, AsWritten(mark))
		}
	}
	return tests
}

func says(mark gjson.Result, answers ...string) bool {
	return slices.Contains(answers, strings.ToLower(strings.TrimSpace(mark.String())))
}
