package sim

import (
	"fmt"
	"regexp"
)

var seedOption = regexp.MustCompile(`\bseed=\d+`)

// WithSeed gives another seed to a story that names one. Its steps stay the same, and its delays and damage change.
func WithSeed(story string, seed uint64) string {
	return seedOption.ReplaceAllString(story, fmt.Sprint("seed=", seed))
}
