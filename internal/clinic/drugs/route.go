package drugs

import (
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
