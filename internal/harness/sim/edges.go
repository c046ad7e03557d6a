package sim

import (
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// At a site with edges, a write that is made with no server names the last record that a hub showed on each of its charts.

// noteLatest takes a colleague's record that has come for the screen.
func (s *screen) noteLatest(e *event.Event) {
	if s.latest == nil {
		s.latest = map[event.Entity]event.ID{}
	}
	for _, chart := range e.Entities {
		s.latest[chart] = e.ID
	}
}

func (c *client) withEdges(content event.Write) event.Write {
	if !c.world.edges || c.link != nil {
		return content
	}
	for _, chart := range content.Entities {
		if id, shown := c.screen.latest[chart]; shown {
			content.Shown = append(content.Shown, id)
			c.world.reach(WriteNamed)
		}
	}
	return content
}

// checkNamed demands that a server which has recovered lists each absent write that its history names, or has had it for review.
func (l *leader) checkNamed(snapshot *server.Snapshot, history []event.Entry, holes []check.Hole) error {
	missing, err := snapshot.Missing()
	if err != nil {
		return err
	}
	listed := slices.Clone(l.core.Roster().EverReviewed())
	for _, gap := range missing.Named {
		listed = append(listed, gap.ID)
	}
	return l.world.record.ListsWhatIsNamed(history, holes, listed)
}
