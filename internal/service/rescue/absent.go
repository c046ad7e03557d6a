package rescue

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

// checkAbsent refuses the site's own records of pages that are absent. An export has no seals, so they cannot go back to
// their positions, as they would from the phones that have those pages.
func (im *importer) checkAbsent(ctx context.Context, survey Survey) error {
	var absent event.Spans
	var mayBeAbsent, recorded, filing bool
	for began := time.Now(); ; wake.After(ctx, pollEvery) {
		if err := im.site.Do(ctx, func(s *server.Server) {
			absent = s.Absent(survey.Positions).Minus(s.Returned())
			mayBeAbsent = s.AnyAbsent() && isOfAnImportedSite(s, survey)
			_, recorded = s.Roster().ImportStart(survey.Extent)
			filing = s.Filing()
		}); err != nil || len(absent) == 0 && !mayBeAbsent {
			return err
		}
		if !filing || time.Since(began) > im.patience {
			break
		}
	}
	switch {
	case survey.AsNew:
		return nil
	case len(absent) == 0 && recorded:
		return errors.New("nothing was imported: the export is of a site that this one has imported from before, and pages that may " +
			"have its events have not come back. Bring back the phones that have those pages; or, if they are lost for good, give " +
			"--as-new. Charts then take its records in their old order, but the gap stays")
	case len(absent) == 0:
		return errors.New("nothing was imported: the export is of a site that this one has imported from before, and pages that may " +
			"have its events have not come back. Bring back the phones that have those pages. If they are lost for good, import an " +
			"export of this site itself with --as-new. With --as-new this file is taken too, but its old records would go last, and " +
			"could replace later ones in charts")
	}
	return fmt.Errorf("nothing was imported: %d of its events were here, in pages that have not come back. Charts would "+
		"take them in their old order, but they would get new positions, and the gap would stay. Bring back the phones that have those "+
		"pages; or, if they are lost for good, give --as-new", absent.Len())
}

// isOfAnImportedSite reports whether an export has lines of another site, some of whose records have been imported here.
// Its positions are that site's, so they do not say which pages its events are in here.
func isOfAnImportedSite(s *server.Server, survey Survey) bool {
	for _, band := range survey.Wristbands {
		for _, o := range band.Origins {
			_, own := s.Roster().Member(o.Phone)
			_, imported := s.Roster().FormerWards()[o.Phone]
			if !own && !isOwnTerm(s, o.Term) && (imported || s.Has(band.First)) {
				return true
			}
		}
	}
	return false
}
