package server_test

import (
	"maps"
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// withoutOutbox is a store whose part with all the waiting writes cannot be read.
type withoutOutbox struct{ store.Store }

func (st withoutOutbox) List() map[string]int {
	list := st.Store.List()
	maps.DeleteFunc(list, func(key string, _ int) bool { return key[0] == 'o' })
	return list
}

func (withoutOutbox) Damage() []string { return []string{store.UnreadPart} }

func TestANewWriteDoesNotReplaceOneThatCannotBeRead(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(1, phone.Config{})[0]
	cfg := phone.Config{LeaveUnreadableWrites: true, Random: s.random}
	written := []event.ID{must(s.phones[0].Write(s.now, pressure(0)))}
	for i := range 2 { // the second start cannot read what the first wrote either
		written = append(written, must(must(phone.Open(withoutOutbox{disk}, cfg)).Write(s.now, pressure(i+1))))
	}
	outbox := must(phone.Open(disk, cfg)).Outbox()
	for _, id := range written {
		if !slices.ContainsFunc(outbox, func(w phone.Pending) bool { return w.Event.ID == id }) {
			t.Errorf("%s is lost, of %v", id, written)
		}
	}
}

func TestALinkToTheEndOfAnUnreadBootListsOnlyTheWritesThatWereMade(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(4, phone.Config{})[0]
	must(s.startFirstOn(disk).Write(s.now, pressure(0)))
	p := s.startFirstOn(withoutOutbox{disk})
	must(p.Write(s.now, pressure(1)))
	s.connect(p)
	s.syncAll()
	s.connect(s.startFirstOn(disk))
	s.syncAll()
	s.expectBareWhole(2)
}
