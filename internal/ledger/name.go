package ledger

import "regexp"

var sheetName = regexp.MustCompile(`^[^.]+\.sheet[0-9]+$`)

// IsSheet reports whether a file on a shelf is named as a sheet is.
func IsSheet(name string) bool { return sheetName.MatchString(name) }
