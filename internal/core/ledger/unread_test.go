package ledger_test

import (
	"testing"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/stock"
	"lifeboat/internal/storage/store/memstore"
)

func TestARunThatCouldNotBeReadIsAbsorbedAfterARestart(t *testing.T) {
	f, disk := newFixture(t, 1), memstore.New()
	f.stock = stock.Open(disk)
	f.Ledger = ledger.Open(f.stock, f.shelf)
	f.receive(f.entries[:40], run.Whole)
	f.receive(f.entries[40:], run.Whole)
	second := f.stock.Items()[1].Key
	disk.FailReads(func(key string) bool { return key == second })
	f.work()

	disk.FailReads(nil)
	f.Ledger = ledger.Open(f.stock, f.shelf) // nobody has acted on the fault
	f.work()
	f.check(all)
}
