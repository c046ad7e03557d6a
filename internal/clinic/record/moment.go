package record

import (
	"cmp"
	"time"

	"github.com/tidwall/gjson"
)

// The ranges of numbers that are read as times. As milliseconds, the range of seconds would end in 1973.
const (
	firstSecond = 1e9 // in 2001. Anything smaller is something else, such as 1430 or 20260301.
	firstMilli  = 1e11
	year10000   = 253_402_300_800_000 // a time in microseconds comes after it
)

// lastEmptyYear is the latest of the years that programs write for no date at all, such as 0001, 1899, 1900 and 1970.
const lastEmptyYear = 1970

// Moment reads a field as a time in Unix milliseconds. A date alone is the start of that day at the site.
func (r *Record) Moment(path string) (ms int64, ok bool) { return MomentOf(r.Get(path), r.Zone) }

// StartOfDay is the first moment in a zone of the date that a time shows. A nil zone is UTC.
// Where the clocks go forward at midnight, that is one o'clock.
func StartOfDay(date time.Time, zone *time.Location) time.Time {
	start := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, cmp.Or(zone, time.UTC))
	if start.Day() != date.Day() {
		_, start = start.ZoneBounds()
	}
	return start
}

// IsMoment reports whether a value is understood as a time, which does not depend on the zone.
func IsMoment(v gjson.Result) bool {
	_, ok := MomentOf(v, time.UTC)
	return ok
}

// MomentOf reads a value as a time in Unix milliseconds.
func MomentOf(v gjson.Result, zone *time.Location) (ms int64, ok bool) {
	if v.Type == gjson.String {
		if t, err := time.Parse(time.RFC3339, v.Str); err == nil && t.Year() > lastEmptyYear {
			return t.UnixMilli(), true
		}
		if date, err := time.Parse(time.DateOnly, v.Str); err == nil && date.Year() > lastEmptyYear {
			return StartOfDay(date, zone).UnixMilli(), true
		}
	}
	if n, isNumber := NumberOf(v); isNumber {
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
	if at, stated := r.StatedTime(); stated {
		return at
	}
	return r.Written()
}

// Began is At, but puts an operation on the day that it began, though its note is often written after midnight.
func (r *Record) Began() int64 {
	if r.Descriptor().Lasts() {
		if start, ok := r.Moment("start"); ok {
			return start
		}
	}
	return r.At()
}

// Ended is At, but gives an operation's own end or, failing that, its start.
func (r *Record) Ended() int64 {
	if !r.Descriptor().Lasts() {
		return r.At()
	}
	end, _ := r.Moment("end")
	return min(cmp.Or(end, r.Began()), r.At())
}

// Written is when the record was written: by its author's clock or, where that was plainly wrong, by the server's.
func (r *Record) Written() int64 {
	if r.WrongClock {
		return r.Entry.Stamped * 1000
	}
	return r.Time
}

// StatedTime is the time of care that the body gives, if any. It is read once, since ordering asks for it often.
func (r *Record) StatedTime() (ms int64, stated bool) {
	if !r.atRead {
		r.at = r.ReadTime()
		r.atRead = true
	}
	return r.at, r.at != 0
}

// ReadTime parses the time of care that the body gives, or gives zero.
func (r *Record) ReadTime() (ms int64) {
	ms, _ = r.Moment("at")
	return ms
}

// DatedByDay reports whether the time of care is a date alone, which is the only kind that depends on the zone.
func (r *Record) DatedByDay() bool {
	at := r.ReadTime()
	if at == 0 {
		return false
	}
	elsewhere := *r
	elsewhere.Zone = time.FixedZone("", 1)
	return elsewhere.ReadTime() != at
}
