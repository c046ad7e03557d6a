package rescue

import (
	"context"
	"fmt"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// checkAbsent refuses the site's own records of pages that are absent. An export has no seals, so they cannot go back to
// their positions, as they would from the phones that have those pages.
func (im *importer) checkAbsent(ctx context.Context, survey Survey) error {
	var absent event.Spans
	if err := im.site.Do(ctx, func(s *server.Server) { absent = s.Absent(survey.Positions) }); err != nil || len(absent) == 0 || survey.AsNew {
		return err
	}
	return fmt.Errorf("nothing was imported: %d of its events are this site's own, from pages that have not come back. Charts would "+
		"take them in their old order, but they would get new positions, and the gap would stay. Bring back the phones that have those "+
		"pages; or, if they are lost for good, give --as-new", absent.Len())
}
