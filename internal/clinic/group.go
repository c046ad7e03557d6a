package clinic

import (
	"cmp"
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

// unreadGroup reports whether a text gives a group that is not understood, where a blank or "unknown" gives none.
func unreadGroup(written string) bool { return !words.IsUnknown(written) && !IsBloodGroup(written) }

// isGroup is the form of a field that has a blood group.
func isGroup(v gjson.Result) bool { return record.IsText(v) && !unreadGroup(record.Text(v)) }

// sameGroup compares groups by their meaning or, where one cannot be read, as they are written.
func sameGroup(a, b string) bool {
	x, xKnown := parseGroup(a)
	y, yKnown := parseGroup(b)
	return xKnown && yKnown && x == y || strings.EqualFold(a, b)
}

func writtenGroup(r *record.Record) string { return r.Field("blood_group") }

// groupingsOf gives the registrations that give a blood group, or clear it.
// One that says "unknown" counts only as a change of a group that its author had seen.
func groupingsOf(h record.History) (found record.History) {
	for _, r := range h.Of(record.KindRegister) {
		changes := len(found) > 0 && !r.Admits() && r.Band() == found.Last().Band() && r.Knew(found.Last())
		if group := writtenGroup(r); !words.IsUnknown(group) || r.Clears("blood_group") || group != "" && changes {
			found = append(found, r)
		}
	}
	return found
}

// currentGroups is current, for groupings. An arrival replaces no group that is given, since it may be somebody else's,
// and nobody's group changes between two stays.
func currentGroups(k record.Knowledge, groupings record.History) record.History {
	unreplaced := k.Current(groupings)
	fromPaper := newGroupsFromPaper(k, groupings)
	k.BlindArrivals = true
	return slices.DeleteFunc(record.Weave(k.Current(groupings), fromPaper), func(r *record.Record) bool {
		return words.IsUnknown(writtenGroup(r)) && (!slices.Contains(unreplaced, r) || len(fromPaper) > 0 && r.Before(fromPaper.Last()))
	})
}

// newGroupsFromPaper gives the backdated arrivals with a group that nobody has yet given, or written knowing. A change that is
// dated later was not about those, as it may have been about a paper that repeats an earlier record.
func newGroupsFromPaper(k record.Knowledge, groupings record.History) (found record.History) {
	groupings = record.Tail(groupings, record.LeastReach)
	for i, r := range groupings {
		repeats := func(earlier *record.Record) bool { return sameGroup(writtenGroup(earlier), writtenGroup(r)) }
		changes := func(later *record.Record) bool { return !later.Admits() && k.Saw(later, r) }
		if r.Admits() && r.DoneEarlier() && !words.IsUnknown(writtenGroup(r)) && !slices.ContainsFunc(groupings[:i], repeats) && !slices.ContainsFunc(groupings[i+1:], changes) {
			found = append(found, r)
		}
	}
	return found
}

// completes reports whether a group is another with its RhD, which that leaves out.
func completes(full, part string) bool {
	x, xKnown := parseGroup(full)
	y, yKnown := parseGroup(part)
	return xKnown && yKnown && x != y && y == group{antigens: x.antigens}
}

// bloodGroup gives the patient's group. While records disagree it is not known, so that a transfusion draws a warning.
func bloodGroup(in *record.Inbox, k record.Knowledge, groupings record.History) (group string, withheld bool) {
	current := currentGroups(k, groupings)
	if len(current) == 0 {
		return "", false
	}
	shown := writtenGroup(current.Last())
	for _, r := range current {
		if completes(writtenGroup(r), shown) {
			shown = writtenGroup(r)
		}
	}
	differs := func(r *record.Record) bool {
		return !sameGroup(shown, writtenGroup(r)) && !completes(shown, writtenGroup(r))
	}
	if slices.ContainsFunc(current, differs) {
		in.Raise(record.AlertGroup, "Records disagree on the blood group", current, func(r *record.Record) string {
			return cmp.Or(writtenGroup(r), "removed")
		})
		return "", true
	}
	return shown, false
}
