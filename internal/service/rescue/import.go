package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

// An import goes in small batches, so that live writes are not held up, and runs only a little ahead of its copies.
const (
	batchEvents = 512
	batchBytes  = 256 << 10
	// Each batch that keeps its positions takes a record of the roster, which every phone keeps.
	inPlaceEvents = 2048
	inPlaceBytes  = 1 << 20
	maxUnsafe     = 16 << 10
	pollEvery     = 25 * time.Millisecond
)

// A Site is a running server.
type Site interface {
	// Do calls f with the server to itself, and returns once what f did is durable.
	Do(ctx context.Context, f func(*server.Server)) error
}

// Import takes the events of an export into the history, and returns how many there were once every one is safe.
// It gives up when none has become safe for as long as its patience. Running it again imports nothing twice.
//
// Each event keeps the bytes that its author wrote and, as a rule, its position (inplace.go). If it must be stamped again, the
// server notes on it the positions that it had, by which the others name it, and where it belongs.
func Import(ctx context.Context, site Site, survey Survey, export io.Reader, patience time.Duration) (int, error) {
	if survey.End == EndCut && !survey.Partial {
		return 0, fmt.Errorf("nothing was imported: %w", ErrCut)
	}
	im := importer{site: site, patience: patience, survey: survey, heldIDs: map[event.ID]bool{}}
	if err := im.checkPhones(ctx); err != nil {
		return 0, err
	}
	if err := im.checkPatients(ctx, survey); err != nil {
		return 0, err
	}
	if err := im.checkAbsent(ctx, survey); err != nil {
		return 0, err
	}
	if err := im.findContinuable(ctx); err != nil {
		return 0, err
	}
	if len(survey.Stamps.Minus(im.inPlace)) > 0 {
		if err := im.findEarlierImport(ctx); err != nil {
			return 0, err
		}
	}
	var misplaced []Line
	err := im.stampAll(ctx, withoutMisplaced(im.withoutInPlace(ctx, Lines(export)), &misplaced))
	if err == nil && len(misplaced) > 0 {
		im.fitsAll = true
		err = im.findEarlierImport(ctx)
	}
	for batch := range slices.Chunk(misplaced, batchEvents) {
		if err == nil {
			err = im.stamp(ctx, batch, maxUnsafe)
		}
	}
	if err == nil {
		err = im.stamp(ctx, nil, 0)
	}
	if err == nil {
		err = im.flagDiscredited(ctx)
	}
	if err == nil {
		err = im.recordEnd(ctx)
	}
	if err == nil {
		err = im.awaitRoster(ctx)
	}
	return im.events, err
}

// awaitRoster waits until what the import has put on the roster is safe too, such as the keys of restricted notes. An earlier
// try may have recorded some of it, so it waits for the whole roster.
func (im *importer) awaitRoster(ctx context.Context) error {
	var unsafe roster.Vector
	err := im.site.Do(ctx, func(s *server.Server) { unsafe = s.SecureRecords(s.Roster().Vector()) })
	for began := time.Now(); err == nil && len(unsafe) > 0; {
		if time.Since(began) > im.patience {
			return fmt.Errorf("the events are on the server, but their keys and the note of what they lack are not safe: fewer than %d phones "+
				"are awake; wake more, and run the import again", event.SafeCopies)
		}
		wake.After(ctx, pollEvery)
		err = im.site.Do(ctx, func(s *server.Server) { unsafe = s.SecureRecords(unsafe) })
	}
	return err
}

type importer struct {
	site      Site
	patience  time.Duration
	survey    Survey
	inPlace   event.Spans   // see continuable
	sealing   []event.Entry // those of a batch that keep their positions
	undecoded event.Spans   // such positions, until the server has read them back
	recorded  bool          // the roster has the former site's extent, and its phones' wards
	term      event.Term    // of the last line, in the old site
	fitting   *fitting      // nil unless some of that site's records are here already
	fitsAll   bool          // the lines are out of order, so even one that goes last needs a place
	oldLinks  oldLinks
	// unnoted leads from the file's positions to this site's, for events that are here with no note of the former.
	unnoted order.Placements
	resent  [][]event.Position // the stamps of each line so far that had more than one
	trusted []event.ID         // just stamped, and from before their phones' revocations
	suspect event.Spans        // as the roster last gave them
	held    []event.Span       // the stamps of the lines that the file takes for sound, and that are kept out
	heldIDs map[event.ID]bool  // of all that are kept out
	sound   []event.Span       // the positions here of the lines that are not kept out
	events  int
	unsafe  event.Spans
	// uncopied counts the events for review that are not yet on enough phones.
	uncopied int
}

func (im *importer) countUnsafe() int { return im.unsafe.Len() + im.uncopied }

func (im *importer) stampAll(ctx context.Context, lines iter.Seq2[Line, error]) error {
	var batch []Line
	bytes := 0
	for line, err := range lines {
		if err != nil {
			return err
		}
		batch = append(batch, line)
		bytes += len(line.Body)
		if len(batch) < batchEvents && bytes < batchBytes {
			continue
		}
		if err := im.stamp(ctx, batch, maxUnsafe); err != nil {
			return err
		}
		batch = batch[:0]
		bytes = 0
	}
	return im.stamp(ctx, batch, maxUnsafe)
}

// findContinuable waits until the server has a term, and has read its own disk.
func (im *importer) findContinuable(ctx context.Context) error {
	for began, ready := time.Now(), false; ; wake.After(ctx, pollEvery) {
		err := im.site.Do(ctx, func(s *server.Server) {
			if ready = s.Term() != 0 && !s.Filing(); ready {
				im.inPlace = continuable(s, im.survey)
			}
		})
		if err != nil || ready {
			return err
		}
		if time.Since(began) > im.patience {
			return errors.New("nothing was imported: wait for the rebuild to end")
		}
	}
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
		before := len(batch) + im.countUnsafe()
		var refused error
		if err := im.site.Do(ctx, func(s *server.Server) {
			batch, refused = im.place(s, batch)
			refused = errors.Join(refused, s.ImportAccepted(im.trusted))
			im.trusted = nil
			im.unsafe = s.Unsafe(im.unsafe)
			im.uncopied = min(s.UncopiedUndecided(), len(im.heldIDs))
		}); err != nil {
			return err
		}
		switch left := len(batch) + im.countUnsafe(); {
		case refused != nil && !errors.Is(refused, server.ErrNotStamping):
			return refused
		case len(batch) == 0 && left <= allowed:
			return nil
		case left < before:
			progressed = time.Now()
		case time.Since(progressed) > im.patience && len(im.unsafe) == 0 && im.uncopied > 0:
			return fmt.Errorf("%d events for review are on the server, and are not safe: fewer than %d phones are awake and have room for "+
				"them, in half of their budgets. Wake or enrol more, or decide the events with `lifeboat review`, and run the import again",
				im.uncopied, event.SafeCopies)
		case time.Since(progressed) > im.patience:
			return fmt.Errorf("only the first %d events are on the server, and %d of them are not safe: fewer than %d phones are awake "+
				"and have room; wake or enrol more, and run the import again", im.events+im.uncopied, im.countUnsafe(), event.SafeCopies)
		}
	}
}

// place returns the lines that the server did not take.
func (im *importer) place(s *server.Server, batch []Line) ([]Line, error) {
	if s.Term() == 0 && len(batch) > 0 {
		return batch, server.ErrNotStamping
	}
	if !im.recorded {
		if err := recordExtent(s, im.survey, im.inPlace); err != nil {
			return batch, err
		}
		if err := errors.Join(recordStandIns(s, im.survey), s.ImportWards(im.survey.Wards)); err != nil {
			return batch, err
		}
		im.recorded = true
	}
	var flagged []event.ID
	var copied []event.PhoneID
	for _, line := range batch {
		if line.Copied && !slices.Contains(copied, line.ID.Phone) {
			copied = append(copied, line.ID.Phone)
		}
		if line.Flagged || im.intrudes(s, &line) {
			flagged = append(flagged, line.ID)
		}
	}
	if err := errors.Join(s.ImportFlags(flagged), s.ImportCopied(copied)); err != nil {
		return batch, err
	}
	noted := s.Returned()
	im.suspect = s.Suspect(im.survey.Extent, im.survey.KeptOut)
	for i, line := range batch {
		if err := im.placeLine(s, line, noted); err != nil {
			return batch[i:], err
		}
	}
	return nil, im.sealBatch(s)
}

// placeLine has one line stamped, or held for review. It is told the former positions of which entries here have notes.
func (im *importer) placeLine(s *server.Server, line Line, noted event.Spans) error {
	if key, opens := line.key(); opens {
		if err := s.ImportNoteKey(&line.Event, key); err != nil {
			return err
		}
	}
	verdict, err := s.HeldForReview().Judge(&line.Event, im.sourceOf(s, &line))
	if err != nil {
		return err
	}
	if line.inPlace {
		if done, err := im.placeInPlace(s, line, verdict); done {
			return err
		}
	}
	isNew := !s.Has(line.ID)
	if isNew {
		im.settleSeen(&line)
	}
	if verdict.ForReview() || line.ForReview {
		return im.hold(s, &line)
	}
	stamps := line.stamps()
	if isNew {
		line.NoteFormerPositions(stamps...)
		if err := im.makeWayFor(s, &line); err != nil {
			return err
		}
	}
	im.term = line.Position.Term
	at, err := s.Import(line.Event, line.Stamped)
	if err != nil {
		return err
	}
	if isNew && predatesRevocation(s, line) {
		im.trusted = append(im.trusted, line.ID)
	}
	for _, former := range stamps {
		if !isNew && former != at && !noted.Has(former) {
			im.unnoted = im.unnoted.With(former, event.PlaceAt(at))
		}
	}
	if len(line.again) > 0 {
		im.resent = append(im.resent, stamps)
	}
	im.unsafe = im.unsafe.Union(event.Spans{at.Span()})
	im.sound = appendPositions(im.sound, at)
	im.oldLinks.pass(&line)
	if !line.second {
		im.events++
	}
	return nil
}

// makeWayFor notes a new line's place if it belongs earlier than the end of the history. Otherwise it begins a term where
// the former site did, since a chart tells by their terms which records were written without those of an earlier server.
func (im *importer) makeWayFor(s *server.Server, line *Line) error {
	if place, earlier := im.placeOf(s, line); earlier {
		line.NotePlace(place)
		if !im.survey.HasLinks && line.ID.Phone != 0 {
			line.NoteLinkUnknown()
			if late, is := im.oldLinks.late(line); is && !im.fitsAll && s.Has(late) {
				line.NoteFollows([]event.ID{late})
			}
		}
		return nil
	}
	if term := line.Position.Term; im.term != 0 && term != im.term && !isOwnTerm(s, term) && !line.seenAll {
		return s.ImportInNewTerm()
	}
	return nil
}

// placeOf returns where a new line belongs, if that is before the end of the history.
func (im *importer) placeOf(s *server.Server, line *Line) (place event.Place, earlier bool) {
	former := line.place.Position
	switch {
	case s.Roster().HasTerm(former.Term):
		return line.place, former != line.Position || line.inPlace || len(s.Absent(event.Spans{former.Span()})) > 0
	case im.fitting == nil || line.unstamped():
		return place, false
	case line.place.Ahead > 0: // the former site had fitted it in too, after the position before
		former.Seq--
	}
	place = im.fitting.placeOf(former)
	for _, seen := range line.Seen.All { // two sites that import each other's exports name each other's records
		if isOwnTerm(s, seen.Term) && !seen.Last().Before(place.Position) {
			place.Position = event.Position{Term: seen.Term, Seq: seen.To + 1}
		}
	}
	return place, im.fitsAll || !im.fitting.last.Before(place.Position)
}

// settleSeen restates what a line's author had seen, in the few cases where the line's own words would mislead here.
func (im *importer) settleSeen(line *Line) {
	seen := line.Seen
	if line.seenAll {
		seen.All = im.positionsBefore(line.Position)
	}
	// An outside write has one stamp here, and follows only what the server of each of its old stamps knew.
	for _, again := range line.seenAgain {
		seen.Essential = im.knownToBoth(seen.Essential, again)
	}
	if len(line.seenAgain) > 0 && len(seen.Essential) == 0 { // with none it would be taken to follow everything, as in 0.5.0
		seen.Essential = event.Spans{line.Position.Span()}
	}
	line.RestateSeen(seen)
	im.unnoted.Restate(&line.Event)
}

// positionsBefore is what an author is taken to have seen if the export does not say.
func (im *importer) positionsBefore(at event.Position) (before event.Spans) {
	for _, span := range im.survey.Extent {
		if span.Term == at.Term {
			span.To = at.Seq - 1
		}
		if span.Term <= at.Term && span.Valid() {
			before = append(before, span)
		}
	}
	return newest(before)
}

// knownToBoth is the positions in both sets, and those of events that the two name by different stamps.
func (im *importer) knownToBoth(a, b event.Spans) event.Spans {
	both := a.Intersect(b)
	for _, stamps := range im.resent {
		if slices.ContainsFunc(stamps, a.Has) && slices.ContainsFunc(stamps, b.Has) {
			both = both.Union(event.Spans{stamps[0].Span()})
		}
	}
	return newest(both)
}

// newest keeps as many spans as an event has room for.
func newest(set event.Spans) event.Spans { return set[max(0, len(set)-event.MaxSeenSpans):] }

// predatesRevocation reports whether a line is of a revoked or retired phone of this site, at a position that is trusted.
func predatesRevocation(s *server.Server, line Line) bool {
	author := s.Roster().Author(line.ID.Phone)
	return !author.MayWrite() && !line.Flagged && isOwnTerm(s, line.Position.Term) && len(author.AfterItsRight(event.Spans{line.Position.Span()})) == 0
}
