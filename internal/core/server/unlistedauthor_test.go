package server_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestAnAuthorWhoseEnrolmentHasNotComeIsNotCalledAFormerPhone(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	id := event.ID{Phone: phones[0].Status().Self.Phone}
	for _, key := range slices.Collect(maps.Keys(s.store.List())) {
		if roster.IsKey(key) {
			s.store.Put(key, nil)
		}
	}
	s.restart()
	if name := s.server.Snapshot().Author(id); name != fmt.Sprintf("(unknown phone %08x)", uint32(id.Phone)) {
		t.Errorf("with a damaged roster it is called %s", name)
	}
	s.connect(s.phones...)
	s.run(5 * time.Second)
	if name := s.server.Snapshot().Author(id); name != "a" {
		t.Errorf("once the phones are back it is called %s", name)
	}
}
