package roster

import (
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

// noteFormer makes a new map, since snapshots keep the old one.
func (r *Roster) noteFormer(wards []Assignment) {
	former := map[event.PhoneID]string{}
	for _, a := range wards {
		former[a.Line] = a.Ward
	}
	maps.Copy(former, r.former)
	r.former = former
}

// FormerWards gives the wards of other sites' phones, whose events have been imported. It is not to be changed.
func (r *Roster) FormerWards() map[event.PhoneID]string { return r.former }

// Author is the phone that wrote an event. Of another site's phone, only the ward is known.
func (r *Roster) Author(phone event.PhoneID) Member {
	if m, ok := r.Member(phone); ok {
		return m
	}
	return Member{Ward: r.former[phone], FirstWard: r.former[phone]}
}
