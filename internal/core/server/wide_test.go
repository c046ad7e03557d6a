package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/model/event"
)

func TestAPageMayNameMoreEntitiesThanAMessageHasItems(t *testing.T) {
	const writes = 8192
	s := newSite(t, server.Config{PageSize: writes}, phone.Config{})
	for i := range writes {
		w := event.Write{Kind: "stocktake", Body: []byte(`{}`)}
		for j := range 17 {
			w.Entities = append(w.Entities, event.Entity{Type: "item", Key: fmt.Sprint(i, "-", j)})
		}
		must(s.phones[0].Write(s.now, w))
	}
	s.run(time.Second)
	s.expect(server.Whole, writes)
	if len(s.fileCache.List()) == 0 {
		t.Fatal("the page has no sheet")
	}
	for name, size := range s.fileCache.List() {
		if err := ledger.CheckDecodedPage(must(s.fileCache.Read(name, 0, size))); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
