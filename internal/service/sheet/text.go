package sheet

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

var (
	// lineEnds also drops the byte-order mark that is left inside when files are joined end to end.
	lineEnds = strings.NewReplacer("\r\n\ufeff", "\n", "\n\ufeff", "\n", "\r\n", "\n", "\r", "\n", "\u0085", "\n", "\u2028", "\n", "\u2029", "\n")
	// sepLine is how some exports tell Excel their separator.
	sepLine = regexp.MustCompile(`^sep=.\n`)
	// workbook is how the files of Excel, Word and LibreOffice begin, and those of rich text.
	workbook = [][]byte{[]byte("PK\x03\x04"), []byte("\xd0\xcf\x11\xe0"), []byte(`{\rtf`)}
)

const saveAdvice = `save it as "CSV UTF-8" or as UTF-8 text, or copy it and paste it`

// Text decodes UTF-8, or UTF-16 with its byte-order mark. An older code page is refused: nothing in a file says which
// one it is, and a wrong guess would misspell names.
func Text(data []byte) (string, error) {
	for _, start := range workbook {
		if bytes.HasPrefix(data, start) {
			return "", errors.New("the list is a word processor's or a spreadsheet's own file; " + saveAdvice)
		}
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return "", errors.New("the list is not UTF-8 text; " + saveAdvice)
	}
	text := lineEnds.Replace(strings.ToValidUTF8(string(data), "\x00"))
	if before, _, spoilt := strings.Cut(text, "\x00"); spoilt {
		return "", fmt.Errorf("line %d: the list is not UTF-8 text; %s", 1+strings.Count(before, "\n"), saveAdvice)
	}
	return sepLine.ReplaceAllString(norm.NFC.String(text), "\n"), nil
}

var (
	// unseen is what looks like nothing: marks of direction, a soft hyphen, and spaces of no width.
	unseen     = regexp.MustCompile(`[\x{ad}\x{61c}\x{200b}\x{200e}\x{200f}\x{202a}-\x{202e}\x{2060}\x{2066}-\x{2069}\x{feff}]`)
	oddSpace   = regexp.MustCompile(`\p{Zs}`)
	quotedLine = regexp.MustCompile(`^\s*"((?:[^"]|"")*)"[\s,;]*$`)
	// laterComment would become part of the name before it.
	laterComment = regexp.MustCompile(`\s#\s*\pL[^|]*$`)
	plainMarks   = strings.NewReplacer("：", ":", "｜", "|", "，", ",", "；", ";", "؛", ";", "\v", "\n", "\f", "\n")
)

// Lines is Text for a table that has one entry on each line, and comments that start with #. It takes off what a spreadsheet
// or a word processor adds, and leaves each line at its number.
func Lines(data []byte) (string, error) {
	text, err := Text(data)
	if err != nil {
		return "", err
	}
	lines := strings.Split(plainMarks.Replace(oddSpace.ReplaceAllString(unseen.ReplaceAllString(text, ""), " ")), "\n")
	for i, line := range lines {
		if cell := quotedLine.FindStringSubmatch(line); cell != nil {
			line = strings.ReplaceAll(cell[1], `""`, `"`)
		}
		switch start := strings.TrimSpace(line); {
		case hasFailedFormula(line):
			return "", fmt.Errorf("line %d has what is left of a formula that failed", i+1)
		case strings.HasPrefix(start, "#"):
			lines[i] = line
		case strings.HasPrefix(start, `"`):
			return "", fmt.Errorf("line %d starts with a quotation mark; take the marks out", i+1)
		case laterComment.MatchString(line):
			return "", fmt.Errorf("line %d has a # after its start; put a comment on a line of its own", i+1)
		default:
			lines[i] = strings.TrimRight(line, " \t,;") // empty cells
		}
	}
	return strings.Join(lines, "\n"), nil
}
