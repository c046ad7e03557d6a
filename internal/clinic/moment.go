package clinic

import (
	"bytes"
	"time"

	"github.com/tidwall/gjson"
)

// The ranges of numbers that are read as times. As milliseconds, the range of seconds would end in 1973.
const (
	firstSecond = 1e9 // in 2001. Anything smaller is something else, such as 1430 or 20260301.
	firstMilli  = 1e11
	year10000   = 253_402_300_800_000 // a time in microseconds comes after it
)

// Moment reads a field as a time in Unix milliseconds.
func (r *Record) Moment(path string) (ms int64, ok bool) { return moment(r.get(path)) }

func moment(v gjson.Result) (ms int64, ok bool) {
	if v.Type == gjson.String {
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			if t, err := time.Parse(layout, v.Str); err == nil {
				return t.UnixMilli(), true
			}
		}
	}
	if n, isNumber := number(v); isNumber {
		switch {
		case n < firstSecond || n >= year10000:
			return 0, false
		case n < firstMilli:
			return int64(n * 1000), true
		}
		return int64(n), true
	}
	return 0, false
}

// At is when the care was given, which is earlier than Written for a record copied from paper.
func (r *Record) At() int64 {
	if at, stated := r.statedTime(); stated {
		return at
	}
	return r.Written()
}

// Written is when the record was written: by its author's clock or, where that was plainly wrong, by the server's.
func (r *Record) Written() int64 {
	if r.wrongClock {
		return r.entry.Stamped * 1000
	}
	return r.Time
}

// statedTime is the time of care that the body gives, if any. It is read once, since ordering asks for it often.
func (r *Record) statedTime() (ms int64, stated bool) {
	if !r.atRead {
		r.at = r.readTime()
		r.atRead = true
	}
	return r.at, r.at != 0
}

// fhirTimes is where FHIR's resources keep the time of care.
var fhirTimes = []string{"effectiveDateTime", "effectivePeriod.start", "authoredOn", "performedDateTime", "performedPeriod.start"}

func (r *Record) readTime() int64 {
	if bytes.Contains(r.Body, []byte(`"at"`)) || r.oddField("at").Exists() { // the first is quicker than parsing
		if ms, ok := r.Moment("at"); ok {
			return ms
		}
	}
	if bytes.Contains(r.Body, []byte(`"resourceType"`)) {
		for _, path := range fhirTimes {
			if ms, ok := r.Moment(path); ok {
				return ms
			}
		}
	}
	return 0
}
