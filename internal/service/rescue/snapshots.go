package rescue

import (
	"bytes"
	"slices"

	"lifeboat/internal/core/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// addSections keeps one of each section of a snapshot, since most phones have the same.
func (p *Pool) addSections(parts []directory.Part) {
	for _, part := range parts {
		same := func(kept directory.Part) bool {
			return bytes.Equal(kept.Data, part.Data) && kept.Digest() == part.Digest()
		}
		if part.Name.Kind.IsSection() && !slices.ContainsFunc(p.sections, same) {
			p.sections = append(p.sections, part)
		}
	}
}

// glean takes in what the snapshots have of the missing entries, as a server does once those are written off.
func (p *Pool) glean(site *history.History) error {
	missing := site.Extent.Minus(site.Ledger.Held(site.Extent))
	var found []event.Entry
	for _, part := range p.sections {
		if len(missing) > 0 && part.WorthKeeping(p.roster) {
			opened := p.DirectoryKeys.Unlock(part)
			p.report.LockedSnapshot = p.report.LockedSnapshot || len(opened[0].Data) == 0
			found = append(found, directory.Guide{}.With(opened).Snapshot().Within(missing)...)
		}
	}
	return p.takeIn(site.Ledger, eachOnce(found))
}
