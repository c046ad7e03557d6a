package sheet

import (
	"regexp"
	"slices"
	"strings"
)

var (
	ditto = regexp.MustCompile(`^[- ]*(["'“”„‘’′″〃«»][ "'“”„‘’′]*|,,|ditto|dito|idem|(same )?as above|same|-do-|do\.)[- .]*$`)
	// dittoNames are people's names too.
	dittoNames = []string{"Dito", "Idem", "Same", "DITO", "IDEM", "SAME"}
)

// IsDitto reports whether a cell only stands for the one above.
func IsDitto(cell string) bool { return ditto.MatchString(strings.ToLower(cell)) }

// IsDittoForName is IsDitto for a column of people's names.
func IsDittoForName(cell string) bool { return IsDitto(cell) && !slices.Contains(dittoNames, cell) }
