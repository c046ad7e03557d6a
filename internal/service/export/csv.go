package export

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"sync"
	"unicode/utf16"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/english"
)

// byteOrderMark begins a CSV file, since spreadsheets take one without it for Latin-1.
const byteOrderMark = "\ufeff"

// ofRow gives the words that follow the standing in a row.
func (d doubt) ofRow() string {
	if d == noDoubt {
		return ""
	}
	return "; " + string(d) + ", so this row may be wrong"
}

var columns = []string{
	"position", "id", "time", "author", "type", "key", "also", "kind", "text", "struck", "body", "standing", "at", "by", "recorder",
	"patient", "unit", "file", endColumn,
}

// writeCSV gives one row to an event. Every row has the standing, so that no selection of rows loses it.
func writeCSV(w io.Writer, src Source, standing Standing) error {
	charts := newGuide(src, clinic.AmendingKinds, func(site clinic.Site, entity event.Entity) (*notes, error) {
		amendments, err := site.Amendments(entity)
		return &notes{Amendments: amendments}, err
	})
	row := func(b []byte, e *event.Entry, r *record.Record, chart *notes) []byte {
		var also []string
		for _, entity := range e.Entities[1:] {
			also = append(also, entity.Type+"/"+entity.Key)
		}
		by, file := r.Field("by"), fileOf(e)
		line := phrase.Join(" ", clinic.Describe(r), phrase.Bracketed(chart.OrderedDrug(r)))
		label := standing.label() + charts.doubtOf(e).ofRow()
		return appendRow(b,
			e.Position.String(), e.ID.String(), instant(e.Time), identifier(src.Author(e.ID)),
			identifier(e.Entities[0].Type), identifier(e.Entities[0].Key), identifier(strings.Join(also, " ")), identifier(e.Kind),
			identifier(english.Of(line)), strconv.FormatBool(r.Struck), bodyCell(e.Body), label,
			instant(clinic.CareBegan(r)), identifier(by), identifier(cmp.Or(r.Field("recorder"), by)),
			identifier(chart.KeyFor(record.PatientType, r.Key(record.PatientType))), identifier(strings.Join(charts.unitsOf(r), ", ")),
			file.name, "",
		)
	}
	encode := func(b []byte, e *event.Entry) []byte {
		r, chart := charts.record(e)
		r.Closely(func() { b = row(b, e, r, chart) })
		return b
	}
	return writeMarkedTable(w, columns, func(rows io.Writer) error {
		return writeAll(rows, src, func(entries []*event.Entry) (encoder, error) {
			_, err := charts.prepare(entries)
			return encode, err
		})
	})
}

// longestCell is the most that a spreadsheet's cell holds, in UTF-16 units. Excel spills any more into rows of its own.
const longestCell = 32_767

func fitsCell[T string | []byte](text T) bool {
	return len(text) <= longestCell || len(text) <= 3*longestCell && len(utf16.Encode([]rune(string(text)))) <= longestCell
}

// bodyCell gives a body or, if that is too long, valid JSON with only the start of each long field.
func bodyCell(body []byte) string {
	if fitsCell(body) {
		return string(body)
	}
	if light := lightened(body); fitsCell(light) {
		return string(light)
	}
	return "{}"
}

// rowBuffers saves encoding/csv from making a buffer for each row.
var rowBuffers = sync.Pool{New: func() any { return bufio.NewWriter(nil) }}

func appendRow(b []byte, cells ...string) []byte {
	for i, cell := range cells {
		if !fitsCell(cell) {
			cells[i] = string([]rune(cell[:min(len(cell), 4*longestCell)])[:longestCell/2-1]) + "…"
		}
	}
	text := bytes.NewBuffer(b)
	buffer := rowBuffers.Get().(*bufio.Writer)
	defer rowBuffers.Put(buffer)
	buffer.Reset(text)
	_ = csv.NewWriter(buffer).WriteAll([][]string{cells}) // writing to memory cannot fail
	return text.Bytes()
}
