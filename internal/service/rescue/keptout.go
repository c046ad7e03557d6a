package rescue

import (
	"context"
	"errors"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// A file knows only of the revocations that its phones had heard of. So the site judges each line by what it knows itself,
// and by what other files have told it.

// keepsOut reports whether a line is for review.
func (im *importer) keepsOut(s *server.Server, line *Line) bool {
	switch {
	case line.ForReview || s.HeldForReview().KeepsOut(line.ID, !line.unstamped()):
		return true
	case len(im.suspect) == 0 || s.Has(line.ID) || s.Roster().Accepted(line.ID):
		return false
	}
	// A stolen key can also seal something new at a position that it had given before.
	forged := len(im.suspect.OfTerm(line.Position.Term)) > 0 && s.Indexed(line.Position)
	return forged || slices.ContainsFunc(line.stamps(), im.suspect.Has)
}

// hold keeps a line for review, with the stamp by which later lines name it.
func (im *importer) hold(s *server.Server, line *Line) error {
	im.heldIDs[line.ID] = true
	if line.unstamped() {
		return s.ImportUndecided(line.Event, event.Position{})
	}
	if err := s.ImportUndecided(line.Event, line.Position); err != nil {
		return err
	}
	if !line.ForReview {
		for _, at := range line.stamps() {
			im.held = append(im.held, at.Span())
		}
	}
	return nil
}

// flagVoid flags what an earlier file brought into the history, and this one shows to be a revoked server's. It cannot be
// taken out again, since staff may have acted on it.
func (im *importer) flagVoid(ctx context.Context) error {
	var snapshot *server.Snapshot
	var void event.Spans
	err := im.site.Do(ctx, func(s *server.Server) {
		if void = foreign(s, im.survey.KeptOut.Void).Intersect(s.Roster().FormerExtent()).Intersect(s.Returned()); len(void) > 0 {
			snapshot = s.Snapshot()
		}
	})
	if err != nil || snapshot == nil {
		return err
	}
	var ids []event.ID
	err = snapshot.History(func(e *event.Entry) error {
		named := im.heldIDs[e.ID] || im.survey.KeptOut.Held.Has(e.ID) || im.survey.KeptOut.Rejected.Has(e.ID)
		if named && slices.ContainsFunc(e.FormerPositions(), void.Has) {
			ids = append(ids, e.ID)
		}
		return nil
	})
	if err != nil {
		return err
	}
	var refused error
	err = im.site.Do(ctx, func(s *server.Server) { refused = s.Flag(ids) })
	return errors.Join(err, refused)
}
