package words

import (
	"slices"
	"strings"
)

// The capitals that look the same in the two alphabets.
var latinTwins, cyrillicTwins = []rune("ABCEHIKMOPTX"), []rune("АВСЕНІКМОРТХ")

// mostMixed is how many of a code's letters may each be in either alphabet. Any later ones go with the last of those.
const mostMixed = 5

// Lookalikes gives the other ways to type a code such as MK-2, on a Latin keyboard, a Cyrillic one, or both.
func Lookalikes(code string) (others []string) {
	if !strings.ContainsAny(code, Digits) {
		return nil
	}
	code = strings.ToUpper(code)
	letters := []rune(code)
	var places, twins []int
	for i, r := range letters {
		if twin := max(slices.Index(latinTwins, r), slices.Index(cyrillicTwins, r)); twin >= 0 {
			places, twins = append(places, i), append(twins, twin)
		}
	}
	alphabets := [2][]rune{latinTwins, cyrillicTwins}
	for mix := range 1 << min(len(places), mostMixed) { // each bit chooses one letter's alphabet
		for n, place := range places {
			letters[place] = alphabets[mix>>min(n, mostMixed-1)&1][twins[n]]
		}
		if other := string(letters); other != code {
			others = append(others, other)
		}
	}
	return others
}
