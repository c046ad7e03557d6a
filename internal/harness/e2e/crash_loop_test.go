package e2e

import (
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

// crashLoop leaves a stopped server's folder as a night of restarts would: with more terms than one message can name.
func crashLoop(t *testing.T, dir, kitPath string) {
	k, err := kit.Load(kitPath)
	check(t, err)
	f, err := folder.OpenServer(dir, k, diskstore.Options{})
	check(t, err)
	id := f.Identity.Server
	known := roster.Load(f.Store, id.Site)
	for range 6000 {
		term := event.NewTerm(known.Highest().Number()+1, 0).WithPageSize(64)
		check(t, known.Append(term, id.Secret, roster.Change{Open: &roster.Opening{Cert: id.Cert, Time: known.Opened()}}))
	}
	if size := len(wire.Encode(&wire.Roster{Pieces: known.Beyond(nil)})); size <= wire.MaxMessage {
		t.Fatalf("the roster is only %d bytes", size)
	}
	check(t, f.Close())
}

func TestAServerIsReplacedAfterThousandsOfRestarts(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	first.stop()
	crashLoop(t, first.dir, site.kit)

	again := site.serve("first", first.address())
	write("safe", 1, phones...)
	again.destroy()

	replacement := site.blank("replacement", first.address())
	replacement.await("whole", 6)
	write("safe", 1, phones...)
	hasEachOnce(t, replacement.export(), phones...)
}
