package words

import "unicode/utf8"

// NearlySpelt reports whether one word may be a slip for another: a letter is added, left out, changed, or swapped with the
// next. Long words may have two such slips. Short ones may have none, since those are often other words.
func NearlySpelt(a, b string) bool {
	const shortestWithOne, shortestWithTwo = 5, 9
	m, n := utf8.RuneCountInString(a), utf8.RuneCountInString(b)
	slips := 0
	if min(m, n) >= shortestWithTwo {
		slips = 2
	} else if min(m, n) >= shortestWithOne {
		slips = 1
	}
	return max(m-n, n-m) <= slips && within([]rune(a), []rune(b), slips)
}

// within reports whether so many slips are enough to make one word of another.
func within(a, b []rune, slips int) bool {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if len(a) == 0 || len(b) == 0 {
		return len(a)+len(b) <= slips
	}
	if slips == 0 {
		return false
	}
	swapped := len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0]
	return within(a[1:], b[1:], slips-1) || within(a[1:], b, slips-1) || within(a, b[1:], slips-1) || swapped && within(a[2:], b[2:], slips-1)
}
