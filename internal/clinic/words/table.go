package words

import (
	"iter"
	"strings"
)

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// MayBeUnchecked reports whether a stored table may have lines that nobody has checked. Releases up to 0.7.0 stored lines
// that end in a carriage return alone, and took them for part of a comment.
func MayBeUnchecked(text string) bool { return strings.Count(text, "\r") > strings.Count(text, "\r\n") }

// Cells divides a line of a table at its bars. It adds empty cells until there are at least so many.
func Cells(line string, least int) (cells []string) {
	for cell := range strings.SplitSeq(line, "|") {
		cells = append(cells, strings.TrimSpace(cell))
	}
	return append(cells, make([]string, max(least-len(cells), 0))...)
}

// TableLines yields the lines of one of a site's tables that are neither blank nor comments, each with its number.
func TableLines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i, line := range strings.Split(lineEnds.Replace(strings.TrimPrefix(text, "\ufeff")), "\n") {
			if line = strings.TrimSpace(line); line != "" && line[0] != '#' && !yield(i+1, line) {
				return
			}
		}
	}
}
