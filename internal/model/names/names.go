// Package names says when two names of a carer, a phone or a token are the same. Pasted text often has marks that cannot be
// seen, and an operator who removes one name must not leave its twin.
package names

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Plain is the same for names that look the same. It drops marks that cannot be seen, and differences of spacing and encoding.
func Plain(name string) string {
	seen := strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII && unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		return r
	}, name)
	return strings.Join(strings.Fields(norm.NFKC.String(seen)), " ")
}

// Same reports whether two names look the same.
func Same(a, b string) bool { return a == b || Plain(a) == Plain(b) }
