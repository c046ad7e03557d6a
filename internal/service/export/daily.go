package export

import (
	"io"
	"slices"
	"strconv"

	"lifeboat/internal/clinic/daily"
)

// WriteDailyReport writes a day's counts as CSV. It names no patient, since it is sent out of the site.
// Every row has the day and the standing, so that the reports of many days can be pasted together.
func WriteDailyReport(w io.Writer, site string, report daily.Report, standing string) error {
	headings := slices.Concat([]string{"site", "day", "zone", "group", "code", "item"}, report.AgeBands, []string{"total", "standing"})
	text := appendRow([]byte(byteOrderMark), headings...)
	for _, row := range slices.Concat(report.Rows, report.Uncounted) {
		cells := []string{identifier(site), report.Day, report.Zone, identifier(row.Group), identifier(row.Code), identifier(row.Label)}
		for _, n := range row.Counts {
			cells = append(cells, strconv.Itoa(n))
		}
		text = appendRow(text, append(cells, strconv.Itoa(row.Total), identifier(standing))...)
	}
	_, err := w.Write(text)
	return err
}
