package words

import (
	"slices"
	"strings"
)

// The capitals that look the same in the two alphabets.
var latinTwins, cyrillicTwins = []rune("ABCEHIKMOPTX"), []rune("АВСЕНІКМОРТХ")

// Lookalikes gives the other ways to type a code such as M-2, on a Latin keyboard or a Cyrillic one.
func Lookalikes(code string) (others []string) {
	code = strings.ToUpper(code)
	for _, way := range [][2][]rune{{cyrillicTwins, latinTwins}, {latinTwins, cyrillicTwins}} {
		other := strings.Map(func(r rune) rune {
			if i := slices.Index(way[0], r); i >= 0 {
				return way[1][i]
			}
			return r
		}, code)
		if other != code && strings.ContainsAny(code, Digits) {
			others = append(others, other)
		}
	}
	return others
}
