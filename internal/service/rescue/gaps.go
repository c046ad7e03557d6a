package rescue

import (
	"context"
	"errors"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// foreign is the part of a set that is in other sites' terms.
func foreign(s *server.Server, set event.Spans) event.Spans {
	return slices.DeleteFunc(slices.Clone(set), func(span event.Span) bool { return isOwnTerm(s, span.Term) })
}

// recordExtent puts on the roster how much history the former site had, before any of it is stamped. The site then says
// what it lacks, whether the file had gaps or the import is cut short.
func recordExtent(s *server.Server, survey Survey, inPlace event.Spans) error {
	record := roster.Import{Extent: foreign(s, survey.Extent), Inherited: foreign(s, survey.Inherited), Locked: survey.Locked, InPlace: inPlace, Begun: true}
	isOwn := len(record.Extent) < len(survey.Extent)
	if isOwn { // the site's own roll call says which of its phones may have more
		record.Extent = record.Extent.Minus(survey.Unnamed)
	}
	if !isOwn {
		record.DamagedBy = survey.DamagedBy
		record.KeptOut = s.Roster().NewsIn(survey.Extent, survey.KeptOut)
	} else if lacked := record.Locked; lacked != nil && s.AccountsFor(lacked.IDs) { // or they would be counted twice
		record.Extent, record.Locked = record.Extent.Minus(record.Extent.OfTerm(lacked.StandIns)), nil
	}
	known := s.Roster().BlindSpells()
	for _, spell := range survey.BlindSpells { // the site judges its own afresh, since their phones may have been found
		if !isOwnTerm(s, spell.Before) && !slices.ContainsFunc(known, func(k roster.BlindSpell) bool { return k.Before == spell.Before }) {
			record.BlindSpells = append(record.BlindSpells, spell)
		}
	}
	_, recorded := s.Roster().ImportStart(record.Extent)
	isNews := len(record.Expected().Minus(s.Roster().ValidFormerExtent())) > 0 || !record.KeptOut.IsZero() ||
		len(inPlace.Minus(s.Roster().Continued())) > 0 || len(record.BlindSpells) > 0 ||
		record.DamagedBy > s.Roster().DamagedBy(record.Extent)
	// What 0.6.0 imported has no notes, so it would all seem to be missing.
	if !isNews || !recorded && len(inPlace) == 0 && isOfAnImportedSite(s, survey) {
		return nil
	}
	return s.RecordImport(record)
}

// recordStandIns puts on the roster the writes that inherited gaps stand for, so that each closes when its write comes.
func recordStandIns(s *server.Server, survey Survey) error {
	for _, locked := range survey.FormerLocked {
		if slices.ContainsFunc(s.Roster().LockedWrites(), func(l roster.LockedWrites) bool { return l.StandIns == locked.StandIns }) {
			continue
		}
		if err := s.RecordImport(roster.Import{Locked: &locked}); err != nil {
			return err
		}
	}
	return nil
}

// recordEnd closes the gaps whose events the file has shown to be here under other positions, and records where the last
// of the others lies.
func (im *importer) recordEnd(ctx context.Context) error {
	record := roster.Import{Ended: true}
	for _, p := range im.unnoted {
		record.Found = record.Found.Extend(p.Span)
	}
	var left event.Spans
	isNews := false
	err := im.site.Do(ctx, func(s *server.Server) {
		gaps := s.FormerGaps()
		record.Found = record.Found.Union(event.SpansOf(im.held...)).Union(im.survey.Unused).Union(s.UnlockedSince())
		record.Found = record.Found.Intersect(gaps).Union(im.survey.restsBrought(gaps, s.Roster()))
		record.Extent = s.Roster().ImportedWith(im.survey.Extent)
		record.Awaited = s.Roster().StillAwaited(gaps.Minus(record.Found).Minus(im.survey.Extent).Minus(im.survey.Inherited))
		left = gaps.Intersect(record.Extent).Minus(record.Found)
		isNews = len(record.Found)+len(left) > 0 || len(record.Extent) > 0 && len(s.Roster().AfterFormerGaps()) > 0 ||
			len(s.Roster().Unfinished()) > 0
	})
	if len(left) > 0 && len(im.inPlace) > 0 {
		record.LastGap = left[len(left)-1].Last()
	} else if err == nil && len(left) > 0 {
		if err = im.findEarlierImport(ctx); err == nil {
			record.LastGap = im.fitting.placeOf(left[len(left)-1].Last()).Position
		}
	}
	if err != nil || !isNews {
		return err
	}
	var refused error
	err = im.site.Do(ctx, func(s *server.Server) { refused = s.RecordImport(record) })
	return errors.Join(err, refused)
}

// findEarlierImport prepares to fit the file's records in among their site's others, if any of those have been imported.
func (im *importer) findEarlierImport(ctx context.Context) error {
	var snapshot *server.Snapshot
	var extent event.Spans
	var start event.Position
	err := im.site.Do(ctx, func(s *server.Server) {
		extent = foreign(s, im.survey.Extent).Union(s.Roster().ImportedWith(im.survey.Extent))
		var recorded bool
		start, recorded = s.Roster().ImportStart(extent)
		if recorded || len(s.Returned().FromStart().Intersect(extent)) > 0 {
			snapshot = s.Snapshot()
			snapshot.Sure = false // or a rebuild would hide some entries
		}
	})
	if err == nil && snapshot != nil {
		im.fitting, err = fittingFor(snapshot, extent, start)
	}
	return err
}
