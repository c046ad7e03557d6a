package clinic

import (
	"cmp"
	"slices"
	"strings"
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

// parseGroup reads forms such as O+, AB-, "A pos" and "b negative".
func parseGroup(s string) (g group, ok bool) {
	s = strings.ToUpper(strings.ReplaceAll(s, " ", ""))
	rh := strings.TrimLeft(s, "ABO")
	g.antigens, ok = map[string]int{"O": 0, "A": antigenA, "B": antigenB, "AB": antigenA | antigenB}[s[:len(s)-len(rh)]]
	g.positive = rh == "+" || strings.HasPrefix(rh, "POS")
	g.negative = rh == "-" || rh == "−" || strings.HasPrefix(rh, "NEG")
	return g, ok && (rh == "" || g.positive || g.negative)
}

// sameGroup compares groups by their meaning or, where one cannot be read, as they are written.
func sameGroup(a, b string) bool {
	x, xKnown := parseGroup(a)
	y, yKnown := parseGroup(b)
	return xKnown && yKnown && x == y || strings.EqualFold(a, b)
}

func writtenGroup(r *Record) string { return r.Field("blood_group") }

// groupings gives the registrations that give a blood group, or clear it.
func (h history) groupings() history {
	return slices.DeleteFunc(h.of(KindRegister), func(r *Record) bool { return writtenGroup(r) == "" && !r.clears("blood_group") })
}

// bloodGroup gives the patient's group. While records disagree it is not known, so that a transfusion draws a warning.
func (in *inbox) bloodGroup(k knowledge, groupings history) (group string, withheld bool) {
	current := k.current(groupings)
	if len(current) == 0 {
		return "", false
	}
	shown := writtenGroup(current.last())
	if slices.ContainsFunc(current, func(r *Record) bool { return !sameGroup(writtenGroup(r), shown) }) {
		in.raise(AlertGroup, "Records disagree on the blood group", current, func(r *Record) string {
			return cmp.Or(writtenGroup(r), "removed")
		})
		return "", true
	}
	return shown, false
}
