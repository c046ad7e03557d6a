package identity

import (
	"regexp"
	"strings"

	"lifeboat/internal/clinic/record"
)

// mostDigits is the longest that a wristband's number is taken to be padded to.
const mostDigits = 16

var lastNumber = regexp.MustCompile(`^(.*?)0*(\d+)(\D*)$`)

// WithOtherZeros gives the bands that differ from a wristband only by the zeros before its last number. Each is another
// chart, though a spreadsheet turns one into the other.
func WithOtherZeros(key string) (bands []string) {
	own := record.KeyOf(key)
	parts := lastNumber.FindStringSubmatch(own)
	for zeros := 0; parts != nil && zeros+len(parts[2]) <= mostDigits; zeros++ {
		if band := parts[1] + strings.Repeat("0", zeros) + parts[2] + parts[3]; band != own {
			bands = append(bands, band)
		}
	}
	return bands
}
