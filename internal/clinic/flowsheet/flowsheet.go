// Package flowsheet sets out one stay's measurements by time: vital signs, fluids in and out, and laboratory results.
// It reads only the records that the fold has put in the stay, so corrections, merges and splits are already applied.
// Every value is shown as it was written, whether or not it can be read as a number.
package flowsheet

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
)

// A Column is the measurements of one record.
type Column struct {
	At    int64           `json:"at"`
	Cells map[string]Cell `json:"cells"` // by field
	// Score is the patient's early warning score once these vital signs had been taken.
	Score *earlywarning.Score `json:"score,omitempty"`
}

// A Cell is one measurement.
type Cell struct {
	Text     string   `json:"text"`
	Value    *float64 `json:"value,omitempty"`
	Abnormal bool     `json:"abnormal,omitempty"` // it counts towards the score
}

// Vitals gives the last so many sets of vital signs, the newest first. The sets are given in order of care.
func Vitals(sets record.History, most int, who identity.Identity, table *earlywarning.Table) []Column {
	first := max(len(sets)-max(most, 0), 0)
	readings := earlywarning.Latest(sets[:first])
	columns := []Column{}
	for _, r := range sets[first:] {
		readings.Add(r)
		score := table.Score(who, readings)
		column := Column{At: r.At(), Cells: map[string]Cell{}}
		for _, sign := range record.Signs {
			if cell := signCell(r, &sign, score); cell.Text != "" {
				column.Cells[sign.Field] = cell
			}
		}
		if len(readings) > 0 && !score.AgeUnread {
			score.Causes, score.Unread = nil, nil // the cells show them
			column.Score = &score
		}
		columns = append(columns, column)
	}
	slices.Reverse(columns)
	return columns
}

func signCell(r *record.Record, sign *record.Sign, score earlywarning.Score) Cell {
	cell := Cell{Text: r.Quantity(sign.Field)}
	switch value, legibility := sign.In(r); legibility {
	case record.Readable:
		cell.Value = &value
		cell.Abnormal = slices.ContainsFunc(score.Causes, func(cause earlywarning.Reading) bool { return cause.Sign == sign.Field })
	case record.Unreadable:
		cell.Text = cmp.Or(cell.Text, record.AsWritten(r.Get(sign.Field)))
		cell.Abnormal = slices.ContainsFunc(score.Unread, func(unread earlywarning.Unread) bool { return unread.Sign == sign.Field })
	}
	return cell
}
