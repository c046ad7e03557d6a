package words

import (
	"iter"
	"strings"
)

// TableLines yields the lines of one of a site's tables that are neither blank nor comments, each with its number.
func TableLines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
			if line = strings.TrimSpace(line); line != "" && line[0] != '#' && !yield(i+1, line) {
				return
			}
		}
	}
}
