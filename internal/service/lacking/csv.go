package lacking

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"time"

	"lifeboat/internal/service/export"
)

// WriteCharts gives the charts as a spreadsheet. A last row counts the entries whose charts are not known, so that the
// file never looks complete when it is not.
func (l List) WriteCharts(w io.Writer) error {
	columns := []string{"key", "type", "in_care", "name", "ward", "bed", "missing", "latest_kind", "latest_author", "latest_time", "place_unsure"}
	var rows [][]string
	for _, c := range l.Charts {
		latest := make([]string, 3)
		if hole := c.Latest; hole != nil {
			latest = []string{hole.Kind, hole.Author, timeText(hole.Time)}
		}
		row := []string{c.Key, c.Type, c.inCareText(), c.Name, c.Ward, c.Bed, strconv.Itoa(c.Missing)}
		rows = append(rows, slices.Concat(row, latest, []string{strconv.FormatBool(c.PlaceUnsure)}))
	}
	for _, gap := range l.Named {
		rows = append(rows, []string{gap.Key, cmp.Or(gap.Type, "any chart may lack this"), "", "", "", "", "1", "not known; its id is " + gap.ID.String(), gap.Author, "", ""})
	}
	if l.Uncounted > 0 {
		rows = append(rows, []string{"", "any chart may lack these", "", "", "", "", strconv.Itoa(l.Uncounted), "", "", "", ""})
	}
	if l.Unproved > 0 {
		rows = append(rows, []string{"", "counted above on a revoked server's word; any chart may lack these", "", "", "", "", strconv.Itoa(l.Unproved), "", "", "", ""})
	}
	return export.WriteTable(w, columns, rows, "in_care", "place_unsure")
}

func (c Chart) inCareText() string {
	if c.CareUnknown {
		return "not known"
	}
	return strconv.FormatBool(c.InCare)
}

// WritePhones gives the phones to find as a spreadsheet.
func (l List) WritePhones(w io.Writer) error {
	columns := []string{"phone", "ward", "last_carer", "last_record", "last_contact", "completes", "may_complete"}
	var rows [][]string
	for _, p := range l.Phones {
		rows = append(rows, []string{
			p.Name, p.Ward, p.LastCarer, timeText(p.LastRecord), timeText(p.LastContact), strconv.Itoa(p.Completes), strconv.Itoa(p.MayComplete),
		})
	}
	return export.WriteTable(w, columns, rows)
}

func timeText(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339)
}
