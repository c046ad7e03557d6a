package cases

import (
	"log/slog"
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

func TestABoardIsCompleteJustAfterAnUpgrade(t *testing.T) {
	site, files := serverWith("P-1", "P-2", "P-3"), memstore.NewFileCache()
	indexOf := func(release string) *Index {
		x := NewIndex(site, func() store.FileCache { return files }, slog.New(slog.DiscardHandler))
		x.Release, x.Pace.ChartsInAStep, x.Pace.ShortBacklog = release, 1, 1
		return x
	}
	indexOf("old").CatchUp(t.Context())
	var unread int
	must(0, indexOf("new").Board(t.Context(), "", time.Now(), func(list List) error {
		unread = list.Unread
		return nil
	}))
	knownbug.Expect(t, "R28", unread == 0, "%d charts that have not changed are yet to be read again", unread)
}
