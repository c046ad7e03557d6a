package mesh

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
)

const (
	// cellSize is how many phones should share their hubs. Waits that grow with a crowd stop growing there.
	cellSize = 200
	// Fewer phones than this cannot fill a channel.
	crowdSize = 24
)

// perPhone is a time that grows with the phone's cell.
func (m *Mesh) perPhone(each time.Duration) time.Duration {
	return time.Duration(min(m.site.phones, cellSize)) * each
}

func (m *Mesh) inCrowd() bool { return m.site.phones >= crowdSize }

// groupOf returns the wards whose phones share their hubs with one ward's, or nil if the whole site does.
//
// All that a hub's members write and read crosses its one radio. So at a large site the wards are dealt into
// groups of about a cell each, in order of name, and a phone prefers the hubs of its own group. Every phone works
// out the same groups from the roster. Each group has enough wards for all of a write's copies.
func groupOf(ward string, wards map[string]bool, phones int) map[string]bool {
	groups := min((phones+cellSize-1)/cellSize, len(wards)/wantedWards)
	if phones <= wire.LargestSingleCell || groups < 2 || !wards[ward] {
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
