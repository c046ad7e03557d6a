package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestASpareThatTakesOverHasMoreForReviewThanPhonesAreGiven(t *testing.T) {
	const written = 6
	a := newArriving(t)
	disk := memstore.New()
	a.connect(must(phone.OpenMirror(disk, a.cfg.Identity, a.random)))
	check(t, a.server.Revoke("author"))
	large := a.write
	large.Body = fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", event.MaxBody-20))
	for large.ID.Counter = 1; large.ID.Counter <= written; large.ID.Counter++ {
		a.handIn(large)
	}
	a.run(30 * time.Second)
	a.expectReview(written)
	a.takeOverWith(disk)
	a.wake(a.others...)
	a.run(10 * time.Second)
	held := len(a.server.ForReview())
	if held == 0 {
		t.Fatal("the spare has none of them")
	}
	knownbug.Expect(t, "N3756", held == written, "the spare has %d of %d", held, written)
}
