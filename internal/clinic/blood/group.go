package blood

import (
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

const (
	antigenA = 1 << iota
	antigenB
)

// A group is an ABO type and what is known of RhD.
type group struct {
	antigens           int
	positive, negative bool
}

// aboTypes has the longer names first. A subgroup has its group's antigens, and a zero is often typed for the O.
var aboTypes = []struct {
	name     string
	antigens int
}{
	{"a1b", antigenA | antigenB}, {"a2b", antigenA | antigenB}, {"ab", antigenA | antigenB},
	{"a1", antigenA}, {"a2", antigenA}, {"a", antigenA}, {"b", antigenB}, {"o", 0}, {"0", 0},
}

// The ways of writing RhD, without spaces or brackets.
var (
	rhesusWords   = []string{"rhesusd", "rhesus", "rhod", "rhd", "rh", "d"}
	positiveWords = strings.Fields("+ +ve pos positive positiv positif positivo positiva")
	negativeWords = strings.Fields("- -ve neg negative negativ negatif negativo negativa")
)

// parseGroup reads forms such as O+, "A pos", "B-ve" and "AB Rh(D) NEGATIVE".
func parseGroup(written string) (g group, ok bool) {
	plain := strings.Join(strings.FieldsFunc(words.Fold(written), func(r rune) bool {
		return unicode.IsSpace(r) || strings.ContainsRune("().:", r)
	}), "")
	plain = withoutAny(plain, "bloodgroup", "bloodtype", "groupe", "group", "grupo", "type")
	for _, abo := range aboTypes {
		if rest, found := strings.CutPrefix(plain, abo.name); found {
			g.antigens = abo.antigens
			g.positive, g.negative = parseRhesus(rest)
			return g, g.positive || g.negative || rest == "" && abo.name != "0"
		}
	}
	return g, false
}

// parseRhesus reads what follows the ABO type. A dash before a word, as in A-pos, only parts the two.
func parseRhesus(text string) (positive, negative bool) {
	text = withoutAny(withoutAny(text, ",", "/"), "-rhesus", "-rh")
	text = withoutAny(text, rhesusWords...)
	if strings.HasPrefix(text, "-pos") || strings.HasPrefix(text, "-neg") {
		text = text[1:]
	}
	return slices.Contains(positiveWords, text), slices.Contains(negativeWords, text)
}

// withoutAny takes off the first of some prefixes that a text has.
func withoutAny(text string, prefixes ...string) string {
	for _, prefix := range prefixes {
		if rest, found := strings.CutPrefix(text, prefix); found {
			return rest
		}
	}
	return text
}

// IsGroup reports whether a text is understood as an ABO group, with or without its RhD.
func IsGroup(written string) bool {
	_, ok := parseGroup(written)
	return ok
}

// unreadGroup reports whether a text gives a group that is not understood, where a blank or "unknown" gives none.
func unreadGroup(written string) bool { return !words.IsUnknown(written) && !IsGroup(written) }

// IsGroupField reports whether a value is a group that is understood, or says that none is known.
func IsGroupField(v gjson.Result) bool { return record.IsText(v) && !unreadGroup(record.Text(v)) }

// SameGroup compares groups by their meaning or, where one cannot be read, as they are written.
func SameGroup(a, b string) bool {
	x, xKnown := parseGroup(a)
	y, yKnown := parseGroup(b)
	return xKnown && yKnown && x == y || strings.EqualFold(a, b)
}
