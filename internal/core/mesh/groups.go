package mesh

import (
	"maps"
	"slices"
)

// groupSize is how many phones should share their hubs. It leaves a hub room for wards of uneven size.
const groupSize = 400

// groupOf returns the wards whose phones share their hubs with one ward's, or nil if the whole site does.
//
// A hub turns callers away once it has maxMembers, and at a large site each such try costs a phone half a minute. So there
// the wards are dealt into groups, in order of name, and a phone prefers the hubs of its own group. Every phone works
// out the same groups from the roster. Each group has enough wards for all of a write's copies.
func groupOf(ward string, wards map[string]bool, phones int) map[string]bool {
	groups := min((phones+groupSize-1)/groupSize, len(wards)/wantedWards)
	if phones <= maxMembers || groups < 2 || !wards[ward] {
		return nil
	}
	names := slices.Sorted(maps.Keys(wards))
	group := map[string]bool{}
	for i := slices.Index(names, ward) % groups; i < len(names); i += groups {
		group[names[i]] = true
	}
	return group
}

// distance is 0 for a hub of this phone's own group, and 1 for any other. The phones on the server's list have no preference.
// Every group's hubs are among those, so they all link to the site's best two, and colleagues' records cross between groups.
func (m *Mesh) distance(c *candidate) int {
	if m.site.group == nil || m.site.group[m.wardOf(c.Phone)] || m.isListed() {
		return 0
	}
	return 1
}
