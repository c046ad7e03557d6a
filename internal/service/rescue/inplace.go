package rescue

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/stamping/arrival"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

// Another site's entries keep their positions, so their order needs no note, and a late file simply fills what an earlier one
// lacked. A line gets a new position only if it never had one, or its own cannot be used: see continuable.

// continuable is the positions of a file that can be taken over, as far as it names each term. There are none if an earlier
// release has given that site's events new positions, here or on their way here, since the two kinds would not be in order.
func continuable(s *server.Server, survey Survey) event.Spans {
	r := s.Roster()
	named := survey.Extent.Minus(survey.Unnamed).Union(survey.ReviewStamps).FromStart()
	if survey.Locked != nil {
		named = named.Minus(named.OfTerm(survey.Locked.StandIns))
	}
	fresh := slices.DeleteFunc(slices.Clone(named), func(span event.Span) bool { return r.HasTerm(span.Term) })
	_, recorded := r.ImportStart(named)
	renumbered := len(s.Returned().FromStart().Intersect(fresh)) > 0 ||
		!slices.ContainsFunc(named, func(span event.Span) bool { return r.Continues(span.Term) }) && (recorded || isOfAnImportedSite(s, survey)) ||
		slices.ContainsFunc(survey.Former, func(span event.Span) bool { return r.HasTerm(span.Term) && len(named.OfTerm(span.Term)) == 0 })
	// A term that this site's roster lacks may be one of its own, whose entries are on phones that are away.
	own := slices.ContainsFunc(named, func(span event.Span) bool { return isOwnTerm(s, span.Term) }) ||
		slices.ContainsFunc(survey.Authors, func(phone event.PhoneID) bool { _, enrolled := r.EverEnrolled(phone); return enrolled })
	var usable event.Spans
	for _, span := range slices.Backward(named) {
		absent := len(s.Absent(event.Spans{{Term: span.Term, From: 1, To: event.MaxSeq}})) > 0 // its chains cannot be counted
		if (r.Continues(span.Term) && !absent || !r.HasTerm(span.Term) && !renumbered && !own) && s.CanContinue(span.Term) {
			usable = usable.Union(event.Spans{span})
		}
	}
	return usable
}

// A sweep takes the lines that keep their positions, in order of position, since each must be counted after the one before.
type sweep struct {
	*importer
	wanted  event.Spans             // the positions that are still to come
	waiting map[event.Position]Line // those of their lines that the file lists early
	chains  chains
	batch   []Line
	bytes   int
}

func (im *importer) newSweep(positions event.Spans) *sweep {
	uncounted := im.survey.Unused.Minus(im.survey.KeptOut.Void)
	return &sweep{
		importer: im, wanted: slices.Clone(positions.Intersect(im.inPlace)), waiting: map[event.Position]Line{},
		chains: chains{site: im.site, uncounted: uncounted},
	}
}

// take reports whether a line is one of them.
func (w *sweep) take(ctx context.Context, line Line) (bool, error) {
	if !w.wants(line.Position) {
		return false, nil
	}
	w.waiting[line.Position] = line
	for i, at := range line.again {
		if w.wants(at) {
			w.waiting[at] = line.laterStamp(i)
		}
	}
	for len(w.wanted) > 0 {
		next, has := w.waiting[w.wanted[0].First()]
		if !has {
			break
		}
		if err := w.add(ctx, next); err != nil {
			return true, err
		}
	}
	return true, nil
}

func (w *sweep) wants(at event.Position) bool {
	_, has := w.waiting[at]
	return !has && w.wanted.Has(at)
}

// add takes the line of the first position that is wanted.
func (w *sweep) add(ctx context.Context, line Line) (err error) {
	delete(w.waiting, line.Position)
	if w.wanted[0].From++; !w.wanted[0].Valid() {
		w.wanted = w.wanted[1:]
	}
	if line.counts, err = w.chains.count(ctx, &line); err != nil {
		return err
	}
	line.inPlace = true
	w.batch, w.bytes = append(w.batch, line), w.bytes+len(line.Body)
	if len(w.batch) >= inPlaceEvents || w.bytes >= inPlaceBytes {
		return w.flush(ctx)
	}
	return nil
}

func (w *sweep) flush(ctx context.Context) error {
	if len(w.batch) == 0 {
		return nil
	}
	batch := w.batch
	w.batch, w.bytes = nil, 0
	return w.stamp(ctx, batch, maxUnsafe)
}

// finish passes over any position whose line has gone another way, and waits until the server has decoded the rest.
func (w *sweep) finish(ctx context.Context) error {
	for _, at := range slices.SortedFunc(maps.Keys(w.waiting), event.Position.Compare) {
		w.wanted = event.Spans{at.Span()}
		if err := w.add(ctx, w.waiting[at]); err != nil {
			return err
		}
	}
	return w.settle(ctx)
}

func (w *sweep) settle(ctx context.Context) error {
	if err := w.flush(ctx); err != nil {
		return err
	}
	return w.awaitDecoded(ctx)
}

// awaitDecoded waits until the server knows the events that it has been given in place.
func (im *importer) awaitDecoded(ctx context.Context) (err error) {
	for began := time.Now(); len(im.undecoded) > 0 && err == nil; {
		err = im.site.Do(ctx, func(s *server.Server) {
			if s.CountHeld(im.undecoded) == im.undecoded.Len() {
				im.undecoded = nil
			}
		})
		if len(im.undecoded) > 0 && time.Since(began) > im.patience {
			return errors.New("the server has not read back what it was given; see `lifeboat status`, and run the import again")
		}
		wake.After(ctx, pollEvery/5)
	}
	return err
}

// withoutInPlace imports the lines that keep their positions, and yields the others.
func (im *importer) withoutInPlace(ctx context.Context, all iter.Seq2[Line, error]) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		sound, undecided := im.newSweep(im.survey.Stamps), im.newSweep(im.survey.ReviewStamps)
		var forReview []Line // they come last in a file, and lie among the others
		var order lineOrder
		for line, err := range all {
			taken := false
			if err == nil && im.inPlace.Has(line.Position) && !line.unstamped() {
				if taken = line.ForReview; taken {
					forReview = append(forReview, line)
				} else {
					taken, err = sound.take(ctx, order.pass(line, im.survey.HasLinks))
				}
			}
			if err == nil && !taken {
				err = sound.settle(ctx)
			}
			if (err != nil || !taken) && (!yield(line, err) || err != nil) {
				return
			}
		}
		err := sound.finish(ctx)
		for _, line := range forReview {
			taken := true
			if err == nil {
				taken, err = undecided.take(ctx, line)
			}
			if !taken && !yield(line, nil) {
				return
			}
		}
		if err == nil {
			err = undecided.finish(ctx)
		}
		if err != nil {
			yield(Line{}, err)
		}
	}
}

// laterStamp is a line for the nth of an event's later stamps.
func (l Line) laterStamp(n int) Line {
	later := Line{Event: l.Event, Position: l.again[n], Stamped: l.Stamped, second: true}
	later.place = event.PlaceAt(later.Position)
	if n < len(l.seenAgain) {
		later.Event = *l.AsWritten()
		later.Seen = event.Seen{Essential: l.seenAgain[n]}
	}
	return later
}

// entryOf is a line as it is sealed. It notes its own position among its former ones, by which the site knows what its
// imports have brought.
func (im *importer) entryOf(line Line) event.Entry {
	if line.seenAll {
		line.RestateSeen(event.Seen{All: im.positionsBefore(line.Position)})
	}
	line.NoteFormerPositions(append(slices.Clip(line.former), line.Position)...)
	if line.place != event.PlaceAt(line.Position) {
		line.NotePlace(line.place)
	}
	if line.misplaced && line.ID.Phone != 0 {
		line.NoteLinkUnknown()
	}
	for tag, value := range line.orderNotes.All() {
		if noted := line.Fields.With(tag, value); noted.Valid() {
			line.Fields = noted
		}
	}
	return event.Entry{Event: line.Event, Position: line.Position, Stamped: line.Stamped, Counts: line.counts}
}

// placeInPlace has a line sealed at its own position with the rest of its batch, or held for review there. It reports false
// if the position has an entry already, and the line is left to the ordinary way.
func (im *importer) placeInPlace(s *server.Server, line Line, verdict arrival.Verdict) (bool, error) {
	if s.Indexed(line.Position) {
		return line.second && verdict != arrival.Fill, nil
	}
	e := im.entryOf(line)
	known := verdict == arrival.Known || verdict == arrival.Fill
	if verdict.ForReview() || line.ForReview || known && im.suspect.Has(line.Position) || line.second && im.heldIDs[line.ID] {
		im.held = append(im.held, line.Position.Span())
		if known && !line.ForReview && !line.second {
			im.events++
		} else if !known {
			im.heldIDs[line.ID] = true
		}
		return true, s.ImportUndecidedEntry(e)
	}
	if line.second && im.suspect.Has(line.Position) {
		im.held = append(im.held, line.Position.Span())
		return true, nil
	}
	im.sealing = append(im.sealing, e)
	if !line.second {
		im.events++
	}
	return true, nil
}

// sealBatch hands the server what placeInPlace has gathered.
func (im *importer) sealBatch(s *server.Server) error {
	if len(im.sealing) == 0 {
		return nil
	}
	if err := s.ImportInPlace(im.sealing); err != nil {
		return err
	}
	var positions []event.Span
	for i := range im.sealing {
		positions = appendPositions(positions, im.sealing[i].Position)
	}
	im.sealing, im.sound = nil, append(im.sound, positions...)
	im.unsafe, im.undecoded = im.unsafe.Union(positions), im.undecoded.Union(positions)
	return nil
}
