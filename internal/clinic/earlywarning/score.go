// Package earlywarning scores a patient's vital signs, so that a board can show who is getting worse.
// The thresholds are a table that a site can replace. scores.txt is the default, and names its sources.
//
// Invariants:
//   - A score rests on the latest reading of each sign, however old. A flag stays until the sign is measured again.
//   - A sign that was never measured adds no points, and the score says that it is partial.
//   - Oxygen is the exception: an SpO2 that is recorded without it means room air.
package earlywarning

import (
	"bytes"
	"slices"
	"time"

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

// Signs are the fields of a set of vital signs that a table can score.
var Signs = []string{"systolic", "gcs", "pulse", "resp", "spo2", "oxygen", "temp", "refill"}

// A Reading is one measurement of one sign.
type Reading struct {
	Sign  string  `json:"sign"`
	Value float64 `json:"value"`
	At    int64   `json:"at"`
}

// Readings are the latest reading of each sign, by the sign.
type Readings map[string]Reading

// Latest gives the readings of sets of vital signs that are in order of care. It is nil if there are none.
func Latest(vitals record.History) (latest Readings) {
	for _, sign := range Signs {
		for _, r := range slices.Backward(vitals) {
			if value, ok := valueIn(r, sign); ok {
				latest.set(Reading{sign, value, r.At()})
				break
			}
		}
	}
	return latest
}

// Add takes in a set of vital signs that was taken after all the others.
func (rs *Readings) Add(r *record.Record) {
	for _, sign := range Signs {
		if value, ok := valueIn(r, sign); ok {
			rs.set(Reading{sign, value, r.At()})
		}
	}
}

func (rs *Readings) set(r Reading) {
	if *rs == nil {
		*rs = Readings{}
	}
	(*rs)[r.Sign] = r
}

// At is when the newest of the readings was taken.
func (rs Readings) At() (newest int64) {
	for _, r := range rs {
		newest = max(newest, r.At)
	}
	return newest
}

func valueIn(r *record.Record, sign string) (value float64, ok bool) {
	if bytes.Contains(r.Body, []byte(sign)) { // which is quicker than parsing
		value, ok = r.Number(sign)
	}
	if sign == "gcs" && value > 15 || sign == "spo2" && value > 100 {
		return 0, false // a slip of the finger must not pass for a healthy reading
	}
	if !ok && sign == "oxygen" {
		_, ok = valueIn(r, "spo2")
	}
	return value, ok
}

// A Score is what a patient's latest readings add up to.
type Score struct {
	Name   string `json:"name"`
	Points int    `json:"points"`
	Level  Level  `json:"level,omitempty"`
	At     int64  `json:"at"` // of the newest reading
	// Causes are the readings that have points, or that flag the patient by themselves.
	Causes []Reading `json:"causes,omitempty"`
	// Partial says that a sign which the score takes has never been measured, so the true score may be higher.
	Partial bool `json:"partial,omitempty"`
	// AgeUnknown says that no age was given, so the score for the oldest patients was used.
	AgeUnknown bool `json:"age_unknown,omitempty"`
	// AgeUnread says that an age was given and not understood. There are then no points, and only a level.
	AgeUnread bool `json:"age_unread,omitempty"`
}

// Score scores some readings by the thresholds for a patient's age.
func (t *Table) Score(who identity.Identity, readings Readings) Score {
	at := readings.At()
	years, known := identity.YearsOn(time.UnixMilli(at).UTC(), who.Age, who.Born)
	if !known {
		years, known = identity.RoughYearsOf(who.Age)
	}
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
			result.Level, result.Causes = Medium, score.Causes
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
		reading, measured := readings[sign]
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
