package shareplan_test

import (
	"testing"

	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// A photo that was coded while the site was small has large shares. If those counted against every other photo, the
// others would never be safe in their shares, and a retiring phone would wait for ever.
func TestOnePhotosLargeSharesDoNotCountAgainstAnother(t *testing.T) {
	term := event.NewTerm(1, 0)
	early := event.Span{Term: term, From: 1, To: 1}
	late := event.Span{Term: term, From: 5, To: 5}
	album := shareplan.NewAlbum([]runstore.Item{{Span: early}, {Span: late}})
	for phone := range 9 {
		shares := share.Holdings{{Layer: share.Large, Count: 65, Spans: event.Spans{late}}}
		if phone < 4 {
			shares = append(shares, share.Holding{Layer: share.Large, Count: 129, Spans: event.Spans{early}})
		}
		album.Add(shares)
	}
	if thick := album.Thick(); !thick.Covers(late) || thick.Covers(early) {
		t.Errorf("safe in their shares with a phone to spare: %v", thick)
	}
}
