package rescue

import (
	"context"
	"errors"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// hindsight is what a file's revocations show of the records that earlier files brought.
type hindsight struct {
	*importer
	discredited event.Spans // former positions
	valid       event.Spans // those that the file knows to be stamped, and not void
	// unknown is the positions of the file's site that only other files have.
	unknown   event.Spans
	continued event.Spans
	// toldAt is where in this history the site first heard of each revoked phone. Later lines were judged as they came.
	toldAt map[event.PhoneID]event.Position
	// before is the same for lines that kept their positions: the extent of the files that came earlier.
	before map[event.PhoneID]event.Spans
}

// flagDiscredited flags what an earlier file brought into the history, and this one shows may be a thief's. It cannot be
// taken out again, since staff may have acted on it. What this file has as an ordinary line is spared.
func (im *importer) flagDiscredited(ctx context.Context) error {
	var snapshot *server.Snapshot
	var h hindsight
	err := im.site.Do(ctx, func(s *server.Server) {
		if h = im.lookBack(s); len(h.discredited)+len(h.toldAt) > 0 {
			snapshot = s.Snapshot()
			snapshot.Sure = false // or a rebuild would hide some entries
		}
	})
	if err != nil || snapshot == nil {
		return err
	}
	var ids []event.ID
	sound := event.SpansOf(im.sound...)
	judge := func(e *event.Entry) {
		if !sound.Has(e.Position) && !slices.ContainsFunc(e.Again, sound.Has) && (h.doubtsStamp(e) || h.doubtsAuthor(e)) {
			ids = append(ids, e.ID)
		}
	}
	err = snapshot.History(func(e *event.Entry) error {
		judge(e)
		return nil
	})
	if err = errors.Join(err, snapshot.Holes(judge)); err != nil {
		return err
	}
	var refused error
	err = im.site.Do(ctx, func(s *server.Server) { refused = s.Flag(ids) })
	return errors.Join(err, refused)
}

func (im *importer) lookBack(s *server.Server) hindsight {
	r, extent := s.Roster(), im.survey.Extent
	h := hindsight{
		importer:    im,
		discredited: foreign(s, r.Discredited(extent, im.survey.KeptOut)).Intersect(s.Returned()),
		valid:       extent.Minus(im.survey.KeptOut.Void),
		unknown:     r.ImportedWith(extent).Minus(extent),
		toldAt:      map[event.PhoneID]event.Position{},
		before:      map[event.PhoneID]event.Spans{},
		continued:   r.Continued(),
	}
	for _, phone := range im.survey.KeptOut.Phones {
		_, wrote := r.FormerWards()[phone]
		if told, revoked := r.ToldOfRevoked(phone); revoked && wrote {
			h.toldAt[phone], h.before[phone] = told.Start, r.ImportedBefore(told)
		}
	}
	return h
}

// doubtsStamp reports whether only a revoked server may have stamped an entry. One that has been stamped since was accepted,
// unless the file says that it was rejected.
func (h hindsight) doubtsStamp(e *event.Entry) bool {
	former := h.stampsOf(e)
	if !slices.ContainsFunc(former, h.discredited.Has) || slices.ContainsFunc(former, h.valid.Has) {
		return false
	}
	return h.discredited.Has(former[len(former)-1]) || h.survey.KeptOut.Rejected.Has(e.ID)
}

// doubtsAuthor reports whether an entry is a revoked phone's, and has no stamp that its revokers knew of.
func (h hindsight) doubtsAuthor(e *event.Entry) bool {
	told, revoked := h.toldAt[e.ID.Phone]
	if !revoked || !e.Position.Before(told) || h.continued.Has(e.Position) && !h.before[e.ID.Phone].Has(e.Position) {
		return false
	}
	former := h.stampsOf(e)
	return len(former) == 0 || slices.ContainsFunc(former, h.unknown.Has) && !slices.ContainsFunc(former, h.valid.Has)
}

// stampsOf is the positions that an entry's event had at former sites, the oldest first.
func (h hindsight) stampsOf(e *event.Entry) []event.Position {
	return append(e.FormerPositions(), slices.DeleteFunc(slices.Clone(e.Again), func(at event.Position) bool { return !h.continued.Has(at) })...)
}
