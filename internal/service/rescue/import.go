package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/moved"
)

// An import goes in small batches, so that live writes are not held up, and runs only a little ahead of its copies.
const (
	batchEvents = 512
	batchBytes  = 256 << 10
	maxUnsafe   = 16 << 10
	pollEvery   = 25 * time.Millisecond
)

// A Site is a running server.
type Site interface {
	// Do calls f with the server to itself, and returns once what f did is durable.
	Do(ctx context.Context, f func(*server.Server)) error
}

// Import stamps the events of an export in order, and returns how many there were once every one is safe.
// It gives up when none has become safe for as long as its patience. Running it again imports nothing twice.
func Import(ctx context.Context, site Site, survey Survey, export io.Reader, patience time.Duration) (int, error) {
	im := importer{site: site, patience: patience, wards: survey.Wards}
	if err := im.checkPhones(ctx); err != nil {
		return 0, err
	}
	if err := im.checkPatients(ctx, survey); err != nil {
		return 0, err
	}
	if err := im.checkAbsent(ctx, survey); err != nil {
		return 0, err
	}
	var batch []Line
	bytes := 0
	for line, err := range Lines(export) {
		if err != nil {
			return im.events, err
		}
		batch = append(batch, line)
		bytes += len(line.Body)
		if len(batch) < batchEvents && bytes < batchBytes {
			continue
		}
		if err := im.stamp(ctx, batch, maxUnsafe); err != nil {
			return im.events, err
		}
		batch = batch[:0]
		bytes = 0
	}
	err := im.stamp(ctx, batch, 0)
	return im.events, err
}

type importer struct {
	site     Site
	patience time.Duration
	wards    []roster.Assignment // until the roster has them
	term     event.Term          // of the last line, in the old site
	places   places
	trusted  []event.ID // just stamped, and from before their phones' revocations
	events   int
	unsafe   event.Spans
}

func (im *importer) checkPhones(ctx context.Context) error {
	var phones int
	if err := im.site.Do(ctx, func(s *server.Server) { phones = s.Roster().Phones() }); err != nil || phones >= event.SafeCopies {
		return err
	}
	return fmt.Errorf("nothing was imported: a record is safe only on %d phones, and this site has %d; enrol more first", event.SafeCopies, phones)
}

// stamp imports a batch, then waits until no more than some events are unsafe.
func (im *importer) stamp(ctx context.Context, batch []Line, allowed int) error {
	for progressed := time.Now(); ; wake.After(ctx, pollEvery) {
		before := len(batch) + im.unsafe.Len()
		var refused error
		if err := im.site.Do(ctx, func(s *server.Server) {
			batch, refused = im.place(s, batch)
			refused = errors.Join(refused, s.ImportAccepted(im.trusted))
			im.trusted = nil
			im.unsafe = s.Unsafe(im.unsafe)
		}); err != nil {
			return err
		}
		switch left := len(batch) + im.unsafe.Len(); {
		case refused != nil && !errors.Is(refused, server.ErrNotStamping):
			return refused
		case len(batch) == 0 && left <= allowed:
			return nil
		case left < before:
			progressed = time.Now()
		case time.Since(progressed) > im.patience:
			return fmt.Errorf("only the first %d events are on the server, and %d of them are not safe: fewer than %d phones are awake "+
				"and have room; wake or enrol more, and run the import again", im.events, im.unsafe.Len(), event.SafeCopies)
		}
	}
}

// place returns the lines that the server did not take.
func (im *importer) place(s *server.Server, batch []Line) ([]Line, error) {
	own := func(term event.Term) bool { return isOwnTerm(s, term) }
	var flagged []event.ID
	var copied []event.PhoneID
	for _, line := range batch {
		if line.Copied && !slices.Contains(copied, line.ID.Phone) {
			copied = append(copied, line.ID.Phone)
		}
		if line.Flagged {
			flagged = append(flagged, line.ID)
		}
	}
	if err := errors.Join(s.ImportWards(im.wards), s.ImportFlags(flagged), s.ImportCopied(copied)); err != nil {
		return batch, err
	}
	im.wards = nil
	for i, line := range batch {
		if line.wasReturned() {
			line.Position, line.returnedAt = line.former, line.Position
		}
		isNew := !s.Has(line.ID)
		_, listed := s.Roster().Member(line.ID.Phone)
		line.After = line.link(listed)
		returned := isNew && !line.ForReview && len(s.Absent(event.Spans{line.Position.Span()})) > 0
		if returned {
			line.After = event.FormerlyAt(line.Position)
		}
		if line.ForReview {
			im.places.hold(line)
		}
		if isNew {
			line.Seen = im.seenHere(s, line, own)
		}
		if line.ForReview {
			if err := s.ImportForReview(line.Event); err != nil {
				return batch[i:], err
			}
			s.HeldForReview().NoteVoid(line.Position, line.ID)
			continue
		}
		// A chart tells by their terms which records were written without those of an earlier server.
		if term := line.Position.Term; isNew && im.term != 0 && term != im.term && !own(term) && !line.seenAll {
			if err := s.ImportInNewTerm(); err != nil {
				return batch[i:], err
			}
		}
		im.term = line.Position.Term
		at, err := s.Import(line.Event, line.Stamped)
		if err != nil {
			return batch[i:], err
		}
		if isNew && predatesRevocation(s, line) {
			im.trusted = append(im.trusted, line.ID)
		}
		im.places.followReturn(line, at)
		if !returned { // or its old position stands for it
			im.places.follow(line, at)
		}
		im.unsafe = im.unsafe.Union(event.Spans{at.Span()})
		im.events++
	}
	return nil, nil
}

// seenHere restates what a line's author had seen. An outside write that named nothing would be taken to follow all that
// is listed before it, as those of 0.5.0 are.
func (im *importer) seenHere(s *server.Server, line Line, own func(event.Term) bool) event.Seen {
	outside, essential := line.ID.Phone == 0, line.seen.Essential
	if outside && line.ForReview && len(essential) == 0 {
		essential = [][2]event.Position{{{Term: line.Position.Term, Seq: 1}, line.Position}}
	}
	here := event.Seen{All: im.places.restate(line, line.seen.All, own), Essential: im.places.restate(line, essential, own)}
	if outside {
		for _, again := range line.seenAgain { // it has one stamp here, and follows only what the server of each knew
			here.Essential = moved.WithRoom(nil, here.Essential.Intersect(im.places.restate(line, again.Essential, own))...)
		}
	}
	if outside && len(essential) > 0 && len(here.Essential) == 0 {
		here.Essential = s.FollowingNone()
	}
	return here
}

// predatesRevocation reports whether a line is of a revoked or retired phone of this site, at a position that is trusted.
func predatesRevocation(s *server.Server, line Line) bool {
	author := s.Roster().Author(line.ID.Phone)
	return author.Revoked && !line.Flagged && isOwnTerm(s, line.Position.Term) && len(author.Untrusted(event.Spans{line.Position.Span()})) == 0
}
