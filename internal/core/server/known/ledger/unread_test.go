package ledger_test

import (
	"testing"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/storage/store/memstore"
)

func TestARunThatCouldNotBeReadIsAbsorbedAfterARestart(t *testing.T) {
	f, disk := newFixture(t, 1), memstore.New()
	f.runStore = runstore.Open(disk)
	f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{})
	f.receive(f.entries[:40], run.Whole)
	f.receive(f.entries[40:], run.Whole)
	second := f.runStore.Items()[1].Key
	disk.FailReads(func(key string) bool { return key == second })
	f.work()

	disk.FailReads(nil)
	f.Ledger = ledger.Open(f.runStore, f.fileCache, ledger.Options{}) // nobody has acted on the fault
	f.work()
	f.check(all)
}
