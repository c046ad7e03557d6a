package clinic

import (
	"cmp"
	"slices"
	"strconv"
	"time"
)

func inZone(ms int64, zone *time.Location) time.Time {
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

// clock gives a time at the site, such as "02:56 on 1 Mar". A sentence may be read days later, so it always has its day.
func (s Site) clock(ms int64) string { return inZone(ms, s.Zone).Format("15:04 on 2 Jan") }

// date gives a date and a time at the site.
func (s Site) date(ms int64) string { return inZone(ms, s.Zone).Format("2 Jan 2006 15:04") }

// zonedLayout names the zone, since a record's line also goes into exports.
const zonedLayout = "2 Jan 2006 15:04 MST"

// period puts a record's start and end in words.
func (r *Record) period() string {
	start, started := r.Moment("start")
	end, ended := r.Moment("end")
	from := inZone(start, r.zone)
	to := inZone(end, r.zone)
	switch {
	case started && ended && from.Format("2 Jan 2006 MST") == to.Format("2 Jan 2006 MST"):
		return "from " + from.Format("2 Jan 2006 15:04") + " to " + to.Format("15:04 MST")
	case started && ended:
		return "from " + from.Format(zonedLayout) + " to " + to.Format(zonedLayout)
	case started:
		return "started " + from.Format(zonedLayout)
	case ended:
		return "ended " + to.Format(zonedLayout)
	}
	return ""
}

// duration gives words such as "2 h 5 min".
func duration(d time.Duration) string {
	whole := int(d.Round(time.Minute) / time.Minute)
	switch {
	case whole == 0:
		return "under a minute"
	case whole < 60:
		return strconv.Itoa(whole) + " min"
	case whole%60 == 0:
		return strconv.Itoa(whole/60) + " h"
	}
	return strconv.Itoa(whole/60) + " h " + strconv.Itoa(whole%60) + " min"
}
