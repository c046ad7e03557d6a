package enrolment

import (
	"regexp"
	"strings"

	"lifeboat/internal/service/sheet"
)

var quoted = regexp.MustCompile(`"[^"\n]*"`)

func readRows(data []byte, interview *sheet.Interview) ([]sheet.Row, error) {
	text, err := sheet.Text(data)
	if err != nil {
		return nil, err
	}
	return sheet.Rows(text, separatorOf(text), interview)
}

// separatorOf picks the separator that is on the most lines. A name may have a comma, but seldom a semicolon and
// never a tab, so those win a tie.
func separatorOf(text string) rune {
	text = quoted.ReplaceAllString(text, "")
	best := ','
	most := 0
	for _, separator := range sheet.Separators {
		lines := 0
		for line := range strings.Lines(text) {
			if strings.ContainsRune(line, separator) {
				lines++
			}
		}
		if lines > most {
			best = separator
			most = lines
		}
	}
	return best
}
