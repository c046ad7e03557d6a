package server_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// writeScans makes writes that are large enough for a rebuild to be many times what is in flight.
func (s *site) writeScans(n int) {
	for i := range n {
		var scan [160]byte
		must(s.random.Read(scan[:]))
		w := event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: fmt.Appendf(nil, `{"scan":"%x"}`, scan)}
		must(s.phones[i%len(s.phones)].Write(s.now, w))
	}
}

func TestAnInterruptedRebuildFetchesLittleTwice(t *testing.T) {
	const history, backlog = 8000, 1600
	begin := func() *site {
		s := newSite(t, server.Config{PageSize: 128}, make([]phone.Config, 8)...)
		s.writeScans(history)
		s.syncAll()
		s.replace()
		s.writeScans(backlog)
		s.fetched = 0
		s.connect(s.phones...)
		return s
	}
	finish := func(s *site) int {
		s.run(5 * time.Second)
		s.expect(server.Whole, history+backlog)
		return s.fetched
	}
	alone := finish(begin())
	for name, die := range map[string]func(*site){
		"kill": func(*site) {},
		"power cut": func(s *site) {
			s.store.Crash(rand.New(s.random))
			s.fileCache = memstore.NewFileCache()
		},
	} {
		s := begin()
		s.passes = func(m wire.Message) bool {
			s.now.Mono += time.Duration(len(wire.Encode(m))) * 4 * time.Microsecond // 2 Mbit/s, so the rebuild lasts seconds
			return true
		}
		for s.fetched < alone/2 {
			if err := s.store.Sync(); err != nil || !s.step() {
				t.Fatalf("the rebuild stopped after %d of %d bytes: %v", s.fetched, alone, err)
			}
		}
		s.passes = nil
		die(s)
		s.restart()
		s.connect(s.phones...)
		if twice := finish(s) - alone; twice > alone/20 {
			t.Errorf("after a %s, %d of %d bytes were fetched twice", name, twice, alone)
		}
	}
}
