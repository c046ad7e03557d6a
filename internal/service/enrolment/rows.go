package enrolment

import (
	"regexp"
	"strings"

	"lifeboat/internal/service/sheet"
)

const commas = ",،，"

var quoted = regexp.MustCompile(`"[^"\n]*"`)

func readRows(data []byte, interview *sheet.Interview) ([]sheet.Row, error) {
	text, err := sheet.Text(data)
	if err != nil {
		return nil, err
	}
	separator := separatorOf(text)
	lines := strings.Split(text, "\n")
	for i, line := range lines { // whoever changes keyboards for a name changes commas too
		if !strings.ContainsAny(line, string(separator)+`"`) && strings.ContainsRune(commas, separator) {
			for _, comma := range commas {
				lines[i] = strings.ReplaceAll(lines[i], string(comma), string(separator))
			}
		}
	}
	return sheet.Rows(strings.Join(lines, "\n"), separator, interview)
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
