package roster

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// Wards gives the wards that some phones belong to, each once and in order. A revoked phone belongs to none.
func Wards(members iter.Seq[Member]) (wards []string) {
	for m := range members {
		if m.Ward != "" && !m.Revoked && !slices.Contains(wards, m.Ward) {
			wards = append(wards, m.Ward)
		}
	}
	slices.Sort(wards)
	return wards
}

func (r *Roster) assign(at event.Position, c *Change) {
	line := c.Assign.Line
	kept := r.say(subject{about: aboutWard, line: line}, wordOf(at, c, c.Assign.Ward, 0))
	if i, listed := r.byLine[line]; listed && r.members[i].Ward != kept.value {
		r.members[i].Ward = kept.value
		r.noteDeparture(line, kept.change.Stamped)
	}
}

// noteFormer makes new maps, since snapshots keep the old ones.
func (r *Roster) noteFormer(wards []Assignment) {
	former := map[event.PhoneID]string{}
	later := map[event.PhoneID]bool{}
	maps.Copy(former, r.former)
	maps.Copy(later, r.later)
	for _, a := range wards {
		if _, known := r.former[a.Line]; !known && len(r.former) > 0 {
			later[a.Line] = true
		}
		former[a.Line] = cmp.Or(former[a.Line], a.Ward)
	}
	r.former = former
	r.later = later
}

// ImportedLater is the other sites' phones that the first import did not have. It is not to be changed.
func (r *Roster) ImportedLater() map[event.PhoneID]bool { return r.later }

// FormerWards gives the wards of other sites' phones, whose events have been imported. It is not to be changed.
func (r *Roster) FormerWards() map[event.PhoneID]string { return r.former }

// FormerCopied is the other sites' phones that were on more than one device. It is not to be changed.
func (r *Roster) FormerCopied() []event.PhoneID { return r.formerCopied }

// AuthorFacts counts what is known of authors that a chart can depend on: who they are, their wards, and which were copied.
// Whatever was worked out from charts is out of date once it changes, since records can come before their author's enrolment.
func (r *Roster) AuthorFacts() int {
	facts := len(r.members) + len(r.former) + len(r.formerCopied)
	for i := range r.members {
		if r.members[i].Copied {
			facts++
		}
	}
	for _, ward := range r.former {
		if ward != "" {
			facts++
		}
	}
	return facts
}

// Author is the phone that wrote an event. Of another site's phone, only the ward is known, and whether it was copied.
func (r *Roster) Author(phone event.PhoneID) Member {
	if m, ok := r.Member(phone); ok {
		return m
	}
	return Member{Ward: r.former[phone], FirstWard: r.former[phone], Copied: slices.Contains(r.formerCopied, phone)}
}
