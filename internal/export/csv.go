package export

import (
	"bufio"
	"encoding/csv"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

var columns = []string{"position", "id", "time", "author", "type", "key", "also", "kind", "text", "struck", "body", "standing"}

// writeCSV gives one row to an event. Every row has the standing, so that no selection of rows loses it.
func writeCSV(w *bufio.Writer, src Source, standing Standing) error {
	var corrections clinic.Corrections
	if err := eachRecord(src, func(r *clinic.Record) error { corrections.Add(r); return nil }); err != nil {
		return err
	}
	struck := corrections.Struck()
	if _, err := w.WriteString("\ufeff"); err != nil { // spreadsheets take a file without this mark for Latin-1
		return err
	}
	rows := csv.NewWriter(w) // it shares w's buffer, which the caller flushes
	if err := rows.Write(columns); err != nil {
		return err
	}
	return eachRecord(src, func(r *clinic.Record) error {
		var also []string
		for _, e := range r.Entities[1:] {
			also = append(also, e.Type+"/"+e.Key)
		}
		return rows.Write([]string{
			r.Position.String(), r.ID.String(), instant(r.Time), inert(src.Author(r.ID)),
			inert(r.Entities[0].Type), inert(r.Entities[0].Key), inert(strings.Join(also, " ")), inert(r.Kind),
			inert(r.Describe()), strconv.FormatBool(struck[r.ID]), string(r.Body), standing.label(),
		})
	})
}

func eachRecord(src Source, visit func(*clinic.Record) error) error {
	return src.History(func(e *event.Entry) error { return visit(clinic.NewRecord(e)) })
}

// label is the state, marked unless it can be taken at its word.
func (s Standing) label() string {
	if s.Complete {
		return s.State
	}
	return s.State + " (may be incomplete)"
}

// inert puts an apostrophe before text that a spreadsheet would run as a formula.
func inert(cell string) string {
	first, _ := utf8.DecodeRuneInString(strings.TrimLeftFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }))
	if strings.ContainsRune("=+-@＝＋－＠", first) {
		return "'" + cell
	}
	return cell
}

// The times that RFC 3339 and FHIR can both write.
var (
	earliest = time.Date(1, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	latest   = time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC).UnixMilli()
)

func instant(ms int64) string {
	return time.UnixMilli(min(max(ms, earliest), latest)).UTC().Format(time.RFC3339)
}
