package words

import (
	"cmp"
	"strings"
)

// WardKey is the form in which the names of wards are compared, so that 3, "Ward 3" and "ward-3" are one ward. It is
// empty only for no name.
func WardKey(name string) string {
	return cmp.Or(strings.Trim(strings.TrimPrefix(strings.TrimSpace(Fold(name)), "ward"), " -_"), name)
}
