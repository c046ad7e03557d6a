package phone

import "lifeboat/internal/format/checkpoint"

// keepCheckpoint stores the one that came with a sync. It needs no more room than the one that it replaces.
func (p *Phone) keepCheckpoint(issue *checkpoint.Issue) {
	if issue != nil && !p.id.retired && issue.Genuine(p.id.Site, p.roster) {
		p.checkpoints.Keep(*issue)
	}
}

// Checkpoint is the newest that the phone holds, if it has any.
func (p *Phone) Checkpoint() (checkpoint.Checkpoint, bool) { return p.checkpoints.Newest() }
