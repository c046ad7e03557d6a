package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
)

// A fold of a few kinds reads no doses, which are most of a long chart. One on a tag, or one that bears out
// a tag's struck record, can keep a patient who had left on the boards. So such a patient's family is read once more.

// wantDosesOfTags has the next reading keep such doses, and reports whether it could find any more.
func (a *Allowance) wantDosesOfTags(f *family) (more bool) {
	if len(f.chains) == 1 || slices.Contains(a.need.Kinds, record.KindDose) {
		return false
	}
	split := len(f.all.Of(record.KindSplit)) > 0 // so a tag's records may be in any chain
	for _, p := range f.people {
		placed, _ := p.placedBands()
		isTag := func(key string) bool { return !placed[record.KeyOf(key)] }
		if placed == nil || len(p.Of(record.KindDischarge)) == 0 || !slices.ContainsFunc(p.keys, isTag) {
			continue
		}
		struck := slices.ContainsFunc(p.signsOfReturn(), func(r *record.Record) bool { return r.Struck })
		for _, chain := range f.chains {
			if a.chain(chain) != nil && (split || struck || isTag(chain.Key)) && !slices.Contains(a.dosed, chain) {
				a.dosed = append(a.dosed, chain)
				more = true
			}
		}
	}
	return more
}
