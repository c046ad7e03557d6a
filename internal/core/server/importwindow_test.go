package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

func TestTodaysRecordsStayReadableThoughAnImportEndsTheirPage(t *testing.T) {
	s := sharingSite(t, 12, 64<<20)
	s.syncAll()
	s.write(5)
	s.run(time.Second)
	today := event.Span{Term: s.server.Term(), From: 1, To: 5}
	for n := range uint32(3 * sharesPage) {
		noise := make([]byte, sharesBody)
		must(s.random.Read(noise))
		body := fmt.Appendf(nil, `{"text":"%x"}`, noise)
		former := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: n + 1}, Entities: []event.Entity{shortStay}, Kind: "note", Body: body}
		must(s.server.Import(former, s.now.Wall/1000-3*24*3600))
	}
	s.run(time.Second)
	s.writePages(2)
	s.pass(time.Hour)
	for range 6 {
		s.syncAll()
	}
	for i, p := range s.phones {
		if !p.RunStore().Holdings().Whole.Covers(today) {
			t.Errorf("phone %d reads only %v", i, p.RunStore().Holdings().Whole)
		}
	}
}
