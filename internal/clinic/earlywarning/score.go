// Package earlywarning scores a patient's vital signs, so that a board can show who is getting worse.
// The thresholds are a table that a site can replace. scores.txt is the default, and names its sources.
//
// Invariants:
//   - A score rests on the latest reading of each sign, however old. A flag stays until the sign is measured again.
//   - A sign that was never measured adds no points, and the score says that it is partial.
//   - Oxygen is the exception: a patient with an SpO2, for whom none has been recorded, is on room air.
//   - A reading that is not understood could be anything. It flags the patient, and takes away no points.
package earlywarning

import (
	"slices"

	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
)

// A Level says how urgently a patient should be seen. The empty level is no flag.
type Level string

// The levels of a flag.
const (
	Medium Level = "medium"
	High   Level = "high"
)

// scored are the signs that a table can score.
var scored = slices.DeleteFunc(slices.Clone(record.Signs), func(s record.Sign) bool { return !s.Scored })

// Signs are their fields.
var Signs = func() (fields []string) {
	for _, sign := range scored {
		fields = append(fields, sign.Field)
	}
	return fields
}()

// A Reading is one measurement of one sign.
type Reading struct {
	Sign  string  `json:"sign"`
	Value float64 `json:"value"`
	At    int64   `json:"at"`
}

// An Unread is a measurement that was not understood.
type Unread struct {
	Sign    string `json:"sign"`
	Written string `json:"written"`
	At      int64  `json:"at"`
}

// A Last is what was last recorded of one sign.
type Last struct {
	Reading         // the last that was understood, or zero
	Unread  *Unread `json:"unread,omitempty"` // the last of all, if that was not understood
}

// Readings are what was last recorded of each sign, by the sign.
type Readings map[string]Last

// Latest gives the readings of sets of vital signs that are in order of care. It is nil if there are none.
func Latest(vitals record.History) (latest Readings) {
	for _, sign := range scored {
		first := len(vitals)
		for i, r := range slices.Backward(vitals) {
			_, legibility := sign.In(r)
			if legibility != record.Absent {
				first = i
			}
			if legibility == record.Readable {
				break
			}
		}
		for _, r := range vitals[first:] {
			latest.take(&sign, r)
		}
	}
	return latest
}

// Add takes in a set of vital signs that was taken after all the others.
func (rs *Readings) Add(r *record.Record) {
	for _, sign := range scored {
		rs.take(&sign, r)
	}
}

func (rs *Readings) take(sign *record.Sign, r *record.Record) {
	value, legibility := sign.In(r)
	if legibility == record.Absent {
		return
	}
	last := Last{Reading: Reading{sign.Field, value, r.At()}}
	if legibility == record.Unreadable {
		last = Last{(*rs)[sign.Field].Reading, &Unread{sign.Field, record.AsWritten(r.Get(sign.Field)), r.At()}}
	}
	if *rs == nil {
		*rs = Readings{}
	}
	(*rs)[sign.Field] = last
}

// At is when the newest of the readings was taken.
func (rs Readings) At() (newest int64) {
	for _, last := range rs {
		newest = max(newest, last.At)
		if last.Unread != nil {
			newest = max(newest, last.Unread.At)
		}
	}
	return newest
}

// scoredFor gives the reading of a sign that a score takes, if there is one.
func (rs Readings) scoredFor(sign string) (_ Reading, measured bool) {
	last, recorded := rs[sign]
	if spo2 := rs["spo2"]; sign == "oxygen" && !recorded && spo2.Sign != "" {
		return Reading{Sign: sign, At: spo2.At}, true // room air
	}
	return last.Reading, last.Sign != ""
}

// A Score is what a patient's latest readings add up to.
type Score struct {
	Name   string `json:"name"`
	Points int    `json:"points"`
	Level  Level  `json:"level,omitempty"`
	At     int64  `json:"at"` // of the newest reading
	// Causes are the readings that have points, or that flag the patient by themselves.
	Causes []Reading `json:"causes,omitempty"`
	// Unread are the latest readings that were not understood. Each flags the patient.
	Unread []Unread `json:"unread,omitempty"`
	// Partial says that a sign which the score takes is unread or has never been measured, so the true score may be higher.
	Partial bool `json:"partial,omitempty"`
	// AgeUnknown says that no age was given, so the score for the oldest patients was used.
	AgeUnknown bool `json:"age_unknown,omitempty"`
	// AgeUnread says that an age was given and not understood. There are then no points, and only a level.
	AgeUnread bool `json:"age_unread,omitempty"`
}

// Score scores some readings by the thresholds for a patient's age.
func (t *Table) Score(who identity.Identity, readings Readings) Score {
	at := readings.At()
	years, known := who.YearsOn(at)
	if !known && who.Age+who.Born != "" && len(t.scales) > 1 {
		return t.atAnyAge(readings)
	}
	scale := t.scales[len(t.scales)-1]
	for _, s := range t.scales {
		if known && s.fromAge <= years {
			scale = s
		}
	}
	score := scale.score(readings)
	score.AgeUnknown = !known
	return score
}

// atAnyAge flags readings that would be flagged at some age. The flag is high only if they would be flagged at every age.
func (t *Table) atAnyAge(readings Readings) Score {
	result := Score{At: readings.At(), AgeUnread: true}
	always, high := true, false
	for _, scale := range t.scales {
		score := scale.score(readings)
		always, high = always && score.Level != "", high || score.Level == High
		if score.Level != "" {
			result.Level, result.Causes, result.Unread = Medium, score.Causes, score.Unread
		}
	}
	if always && high {
		result.Level = High
	}
	return result
}

func (s *scale) score(readings Readings) Score {
	score := Score{Name: s.name, At: readings.At()}
	flagged := map[Level]bool{}
	for _, sign := range Signs {
		if unread := readings[sign].Unread; unread != nil && s.bands[sign] != nil {
			score.Unread = append(score.Unread, *unread)
			score.Partial, flagged[Medium] = true, true
		}
		reading, measured := readings.scoredFor(sign)
		if !measured {
			score.Partial = score.Partial || s.bands[sign] != nil
			continue
		}
		if b := s.bandOf(reading); b.points > 0 || b.level != "" {
			score.Points += b.points
			score.Causes = append(score.Causes, reading)
			flagged[b.level] = true
		}
	}
	switch total := float64(score.Points); {
	case flagged[High] || total >= s.high:
		score.Level = High
	case flagged[Medium] || total >= s.medium:
		score.Level = Medium
	}
	return score
}
