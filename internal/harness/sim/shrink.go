package sim

import (
	"slices"
	"strings"
)

// Shrink removes lines from a story for as long as it still fails in the same way.
func Shrink(story string, fails func(story string) bool) string {
	lines := strings.Split(strings.TrimSpace(story), "\n")
	for before := 0; before != len(lines); {
		before = len(lines)
		for size := len(lines) / 2; size > 0; size /= 2 {
			for end := len(lines); end-size > 0; end -= size {
				if shorter := slices.Concat(lines[:end-size], lines[end:]); fails(strings.Join(shorter, "\n")) {
					lines = shorter
				}
			}
		}
	}
	return strings.Join(lines, "\n") + "\n"
}
