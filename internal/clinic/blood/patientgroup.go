package blood

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

func writtenGroup(r *record.Record) string { return r.Field("blood_group") }

// Groupings gives the registrations that give a blood group, or clear it.
// One that says "unknown" counts only as a change of a group that its author had seen.
func Groupings(h record.History) (found record.History) {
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
	unreplaced := k.CurrentDetail(groupings)
	fromPaper := newGroupsFromPaper(k, groupings)
	k.BlindArrivals = true
	return slices.DeleteFunc(record.Weave(k.CurrentDetail(groupings), fromPaper), func(r *record.Record) bool {
		return words.IsUnknown(writtenGroup(r)) && (!slices.Contains(unreplaced, r) || len(fromPaper) > 0 && r.Before(fromPaper.Last()))
	})
}

// newGroupsFromPaper gives the backdated registrations with a group that nobody has yet given, or written knowing. A change that is
// dated later was not about those, as it may have been about a paper that repeats an earlier record.
func newGroupsFromPaper(k record.Knowledge, groupings record.History) (found record.History) {
	groupings = record.Tail(groupings, record.LeastReach)
	for i, r := range groupings {
		repeats := func(earlier *record.Record) bool { return SameGroup(writtenGroup(earlier), writtenGroup(r)) }
		changes := func(later *record.Record) bool { return !later.Admits() && k.Saw(later, r) }
		if (r.Admits() || r.Origin() == "") && r.DoneEarlier() && !words.IsUnknown(writtenGroup(r)) && !slices.ContainsFunc(groupings[:i], repeats) && !slices.ContainsFunc(groupings[i+1:], changes) {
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

// PatientGroup gives the patient's group. While records disagree it is not known, so that a transfusion draws a warning.
func PatientGroup(in *record.Inbox, k record.Knowledge, groupings record.History) (group string, withheld bool) {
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
		return !SameGroup(shown, writtenGroup(r)) && !completes(shown, writtenGroup(r))
	}
	if slices.ContainsFunc(current, differs) {
		in.Raise(record.AlertGroup, phrase.Say("alert.group"), current, func(r *record.Record) phrase.Phrase {
			return cmp.Or(phrase.Plain(writtenGroup(r)), phrase.Say("group.removed"))
		})
		return "", true
	}
	return shown, false
}
