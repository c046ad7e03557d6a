package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// The longest outbox would otherwise come last.
func TestTheOutboxThatStaffAreWaitingOnComesFirst(t *testing.T) {
	const phones, each = 80, 50
	note := event.Write{Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{"text":"now"}`)}
	for _, when := range []string{"before it connects", "after its report"} {
		t.Run(when, func(t *testing.T) {
			s := newSite(t, server.Config{PageSize: 4096}, make([]phone.Config, phones)...)
			s.write(1)
			s.syncAll()
			s.write(phones * each)
			s.now.Mono += time.Minute
			s.now.Wall += time.Minute.Milliseconds()
			s.replace()
			last := s.phones[phones-1]
			var id event.ID
			if when == "before it connects" {
				id = must(last.Write(s.now, note))
			} else {
				s.passes = func(m wire.Message) bool {
					if _, asked := m.(*wire.AskOutbox); asked && id == (event.ID{}) {
						id = must(last.Write(s.now, note))
					}
					return true
				}
			}
			s.connect(s.phones...)
			s.run(10 * time.Second)
			s.expect(server.Whole, 2+phones*each)
			if _, at, _ := s.server.WriteState(id); at.Seq > phones*each/2 {
				t.Errorf("the new write was stamped %dth of %d", at.Seq, phones*each+1)
			}
		})
	}
}
