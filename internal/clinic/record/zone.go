package record

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/model/phrase"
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
func (s Site) Clock(ms int64) phrase.Phrase {
	t := InZone(ms, s.Zone)
	return phrase.Say("time.clock", "time", t.Format("15:04"), "day", t.Day(), "month", phrase.Term("month", t.Format("Jan")))
}

// Date gives a date and a time at the site.
func (s Site) Date(ms int64) phrase.Phrase { return dated(InZone(ms, s.Zone), "15:04") }

// Period puts a record's start and end in words.
func (r *Record) Period() phrase.Phrase {
	start, started := r.Moment("start")
	end, ended := r.Moment("end")
	from, to := InZone(start, r.Zone), InZone(end, r.Zone)
	switch {
	case started && ended && from.Format("2 Jan 2006 MST") == to.Format("2 Jan 2006 MST"):
		return phrase.Say("time.period", "start", dated(from, "15:04"), "end", to.Format("15:04 MST"))
	case started && ended:
		return phrase.Say("time.period", "start", r.Zoned(start), "end", r.Zoned(end))
	case started:
		return phrase.Label("time.started", r.Zoned(start))
	}
	return phrase.When(ended, phrase.Label("time.ended", r.Zoned(end)))
}

// Zoned gives a date and a time for a record's line. It names the zone, since that line also goes into exports.
func (r *Record) Zoned(ms int64) phrase.Phrase { return dated(InZone(ms, r.Zone), "15:04 MST") }

func dated(t time.Time, timeLayout string) phrase.Phrase {
	return phrase.Say("time.date", "day", t.Day(), "month", phrase.Term("month", t.Format("Jan")), "year", t.Format("2006"), "time", t.Format(timeLayout))
}
