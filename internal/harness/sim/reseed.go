package sim

import (
	"fmt"
	"regexp"
)

// siteAndSeed matches the line that makes a story's site, as far as its seed if it names one.
var siteAndSeed = regexp.MustCompile(`(?m)^site\b(?:(.*) seed=\d+)?`)

// WithSeed gives a story another seed. Its steps stay the same, and its delays and damage change.
func WithSeed(story string, seed uint64) string {
	return siteAndSeed.ReplaceAllString(story, fmt.Sprint("site${1} seed=", seed))
}
