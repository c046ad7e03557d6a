package record

import (
	"cmp"
	"slices"
	"time"
)

// InZone gives a time in Unix milliseconds as a zone's clocks show it. A nil zone is UTC.
func InZone(ms int64, zone *time.Location) time.Time {
	return time.UnixMilli(ms).In(cmp.Or(zone, time.UTC))
}

// MomentsOf gives the moments, in Unix milliseconds, at which a zone's clocks showed a time that is given as UTC: two in the
// hour that repeats when they go back, and none in the one that they skip.
func MomentsOf(face time.Time, zone *time.Location) (moments []int64) {
	for _, side := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := face.Add(side).In(zone).Zone()
		moment := face.Add(-time.Duration(offset) * time.Second)
		if _, then := moment.In(zone).Zone(); then == offset {
			moments = append(moments, moment.UnixMilli())
		}
	}
	return slices.Compact(moments)
}

// Clock gives a time at the site, such as "02:56 on 1 Mar". A sentence may be read days later, so it always has its day.
func (s Site) Clock(ms int64) string { return InZone(ms, s.Zone).Format("15:04 on 2 Jan") }

// Date gives a date and a time at the site.
func (s Site) Date(ms int64) string { return InZone(ms, s.Zone).Format("2 Jan 2006 15:04") }

// ZonedLayout names the zone, since a record's line also goes into exports.
const ZonedLayout = "2 Jan 2006 15:04 MST"

// Period puts a record's start and end in words.
func (r *Record) Period() string {
	start, started := r.Moment("start")
	end, ended := r.Moment("end")
	from := InZone(start, r.Zone)
	to := InZone(end, r.Zone)
	switch {
	case started && ended && from.Format("2 Jan 2006 MST") == to.Format("2 Jan 2006 MST"):
		return "from " + from.Format("2 Jan 2006 15:04") + " to " + to.Format("15:04 MST")
	case started && ended:
		return "from " + from.Format(ZonedLayout) + " to " + to.Format(ZonedLayout)
	case started:
		return "started " + from.Format(ZonedLayout)
	case ended:
		return "ended " + to.Format(ZonedLayout)
	}
	return ""
}
