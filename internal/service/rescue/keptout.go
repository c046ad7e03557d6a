package rescue

import (
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A file knows only of the revocations that its phones had heard of. So the site judges each line by what it knows itself,
// and by what other files have told it.

// sourceOf says how a line came. A write with no stamp is judged as if its own phone had brought it.
func (im *importer) sourceOf(s *server.Server, line *Line) review.Source {
	from := review.Source{Doubted: im.doubts(s, line), Thorough: true}
	if line.unstamped() {
		from.Phone = line.ID.Phone
	}
	return from
}

// doubts reports whether a line may be a thief's.
func (im *importer) doubts(s *server.Server, line *Line) bool {
	switch {
	case line.ForReview || s.HeldForReview().Doubts(line.ID, !line.unstamped()):
		return true
	case s.Has(line.ID) || s.Roster().Accepted(line.ID):
		return false
	case line.unstamped():
		_, revoked := im.revokedUnheard(s, line.ID.Phone)
		return revoked
	}
	// A stolen key can also seal something new at a position that it had given before.
	forged := len(im.suspect.OfTerm(line.Position.Term)) > 0 && s.Indexed(line.Position)
	return forged || slices.ContainsFunc(line.stamps(), im.suspect.Has)
}

// revokedUnheard finds the import that told of a phone's revocation, if this file has not heard of it.
func (im *importer) revokedUnheard(s *server.Server, phone event.PhoneID) (roster.Import, bool) {
	told, revoked := s.Roster().ToldOfRevoked(phone)
	return told, revoked && !slices.Contains(im.survey.KeptOut.Phones, phone)
}

// intrudes reports whether a former site's revoked phone had a line stamped there, unknown to those who revoked it.
func (im *importer) intrudes(s *server.Server, line *Line) bool {
	told, revoked := im.revokedUnheard(s, line.ID.Phone)
	return revoked && !line.unstamped() && !line.ForReview && !slices.ContainsFunc(line.stamps(), told.Extent.Has) &&
		len(told.Extent.Intersect(im.survey.Extent)) > 0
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
