package drugs

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
)

var routeCodes = words.Routes

var plainRoute = strings.NewReplacer(".", "", "per os", "po")

// parseRoute finds the one route that some text names. The code is empty if it names none, or several.
// The detail has the words that can make two uses of one route different. Others, such as "stat" or "push", are dropped.
func parseRoute(written string) (code, detail string) {
	for word := range strings.FieldsFuncSeq(plainRoute.Replace(strings.ToLower(written)), isSeparator) {
		switch named := routeCodes[strings.TrimSuffix(word, "ly")]; {
		case word == "infusion" || word == "drip" || word == "left" || word == "right":
			detail += word
		case named != "" && code != "" && named != code:
			return "", ""
		case named != "":
			code = named
		}
	}
	return code, detail
}

func compareRoutes(a, b string) agreement {
	if a == "" || b == "" || strings.EqualFold(a, b) {
		return agree
	}
	codeA, detailA := parseRoute(a)
	codeB, detailB := parseRoute(b)
	switch {
	case codeA == "" || codeB == "" || codeA == codeB && detailA != detailB:
		return mayAgree
	case codeA == codeB:
		return agree
	}
	return differ
}

// dosedAlike pairs the routes by which a drug has the same dose.
var dosedAlike = map[string]string{"IV": "IO", "IO": "IV", "IM": "SC", "SC": "IM", "oral": "NG", "NG": "oral"}

// isDosedLike reports whether a route as it was written is the pair of a route's code.
func isDosedLike(written, code string) bool {
	own, _ := parseRoute(written)
	return own != "" && dosedAlike[own] == code
}

// holdsBy reports whether one of a drug's limits holds for a route. A route with no limit of that kind has those of its pair,
// so a dose into a bone is held to the amount for a vein, and not to the larger one by mouth.
func (l limit) holdsBy(route string, all []limit) bool {
	isOwn := func(other limit) bool {
		return other.route == dosedAlike[l.route] && other.perKg == l.perKg && other.daily == l.daily && other.most.comparableTo(l.most)
	}
	return compareRoutes(l.route, route) != differ || isDosedLike(route, l.route) && !slices.ContainsFunc(all, isOwn)
}
