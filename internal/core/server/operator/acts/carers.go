package acts

import (
	"fmt"
	"strings"

	"lifeboat/internal/format/roster"
)

// Removals is what takes some carers off the roster. It fails if any of them has never been there, since a misspelt name would
// otherwise leave its owner able to sign in.
func (d *Desk) Removals(names []string) (removed []roster.Carer, err error) {
	for _, name := range names {
		spelt := d.history.Roster.EverCarer(name)
		if spelt == "" {
			return nil, fmt.Errorf("no carer is named %.80q, so nobody was removed", name)
		}
		removed = append(removed, roster.Carer{Name: spelt, Removed: true})
	}
	return removed, nil
}

func describeCarers(carers []roster.Carer) string {
	names := make([]string, len(carers))
	for i, carer := range carers {
		names[i] = carer.Name
	}
	if carers[0].Removed {
		return "the removal of carer " + strings.Join(names, ", ")
	}
	return "a PIN for carer " + strings.Join(names, ", ")
}
