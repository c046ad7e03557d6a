package directory

import (
	"cmp"
	"maps"
	"slices"
)

// A snapshot is cut by chart into sections, and each section is a part of its own. A large site's snapshot fits on no one
// phone, so each phone keeps some sections, and a rebuilding server takes them from several phones at once.

const (
	maxSections = 64
	// laterSections plus a section's number is its kind. The first has the kind OfSnapshot, as whole snapshots had up to 0.6.0.
	laterSections Kind = 64
)

// Sections is a set of the sections of one snapshot, with a bit for each.
type Sections uint64

func kindOfSection(number int) Kind {
	if number == 0 {
		return OfSnapshot
	}
	return laterSections + Kind(number)
}

// Section is the one section that a part of this kind is, or the empty set if it is no part of a snapshot.
func (k Kind) Section() Sections {
	switch {
	case k == OfSnapshot:
		return 1
	case k > laterSections && k < laterSections+maxSections:
		return 1 << (k - laterSections)
	}
	return 0
}

// IsSection reports whether a part of this kind is a section of a snapshot.
func (k Kind) IsSection() bool { return k.Section() != 0 }

// addToSections puts a chart in the last section, or in a new one if either has half a page's worth of entries. So a long
// chart has a section to itself, and a phone that has no room for that section is not denied other charts with it.
func addToSections(sections []*Snapshot, chart candidate) []*Snapshot {
	last := sections[len(sections)-1]
	full := max(last.entries, chart.size) >= last.Covers[len(last.Covers)-1].Page().Len()/2 || last.bodies >= maxBodies/2
	if full && len(last.Charts) > 0 && len(sections) < maxSections {
		last = &Snapshot{Covers: last.Covers, Ends: last.Ends, Edition: last.Edition}
		sections = append(sections, last)
	}
	last.add(chart.entity, chart.entries, chart.Carried)
	return sections
}

// joined is the snapshot with one more of its sections. A section of any other snapshot takes its place.
func (s *Snapshot) joined(section Snapshot) Snapshot {
	if slices.Equal(s.Covers, section.Covers) && s.Edition == section.Edition {
		charts := maps.Clone(s.Charts)
		maps.Copy(charts, section.Charts)
		section.Charts = charts
		carried := maps.Clone(s.Carried)
		maps.Copy(carried, section.Carried)
		section.Carried = carried
		section.Shortlist = cmp.Or(section.Shortlist, s.Shortlist)
	}
	return section
}
