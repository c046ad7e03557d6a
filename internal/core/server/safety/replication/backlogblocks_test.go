package replication

import (
	"testing"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/storage/store/storetest"
)

// Most of a slow rebuild among nearly full phones goes on compressing parts of pages, so this counts that work in place of timing it.
func TestAPageIsCompressedOnlyOnceMoreForKeepersWithNoRoomForAllOfIt(t *testing.T) {
	c := newCrowd(t, 2000)
	page := c.stamp(16384)
	read, _ := c.history.Ledger.Reader(page[0])
	entries, err := read()
	storetest.Must(t, err)
	_, _, err = c.history.Runs.Add(historytest.New(t).Signer().Seal(entries, run.Page, codec.Quick))
	storetest.Must(t, err)
	size := int64(c.history.Runs.InPage(page[0])[0].Size)
	for i, phone := range c.phones {
		phone.Client.Space.Free = size * int64(40+i*7%50) / 100
	}
	c.Defer(page)
	made := delivery.Sources{}
	c.spreadBacklog(made, Round{})
	compressed := 0
	for part := range made {
		if part.Parts == run.Whole {
			compressed += part.Span.Len()
		}
	}
	if len(c.lanes.Waiting(delivery.Bulk)) == 0 {
		t.Fatal("no copies were sent")
	}
	if compressed != page.Len() {
		t.Errorf("%d entries were compressed afresh, for a page of %d", compressed, page.Len())
	}
}
