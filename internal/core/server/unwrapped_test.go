package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

func TestASpareThatTakesOverHasMoreForReviewThanPhonesAreGiven(t *testing.T) {
	const written = 6
	a := newArriving(t)
	disk := memstore.New()
	spare := must(phone.OpenMirror(disk, must(trust.NewServer(a.root, "test", 0, a.random)), a.random))
	a.connect(spare)
	check(t, a.server.Revoke("author"))
	large := a.write
	large.Body = fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", event.MaxBody-20))
	for large.ID.Counter = 1; large.ID.Counter <= written; large.ID.Counter++ {
		a.handIn(large)
	}
	a.run(30 * time.Second)
	a.expectReview(written)
	sent := 0
	a.passes = func(m wire.Message) bool {
		if chunk, is := m.(*wire.Chunk); is {
			sent += len(chunk.Data)
		}
		return true
	}
	a.unplug(spare)
	a.connect(spare)
	a.run(5 * time.Second)
	if a.passes = nil; sent >= len(large.Body) {
		t.Errorf("%d bytes were sent, though the spare had everything", sent)
	}
	a.takeOverWith(disk)
	a.wake(a.others...)
	a.run(10 * time.Second)
	a.expectReview(written)
}
