package server_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/store"
)

// countedPuts counts the records that are stored for the outbox: its writes, and their receipts.
type countedPuts struct {
	store.Store
	puts int
}

func (st *countedPuts) Put(key string, value []byte) {
	if strings.HasPrefix(key, "o") || strings.HasPrefix(key, "e") {
		st.puts++
	}
	st.Store.Put(key, value)
}

// writeBacklogOn restarts the first phone out of range, with a small budget, and writes far more than it keeps in memory.
func (s *site) writeBacklogOn(disk store.Store, writes int) {
	s.unplug(s.phones[0])
	s.phones[0] = must(phone.Open(disk, phone.Config{Budget: 250_000, Random: s.random}))
	for range writes {
		must(s.phones[0].Write(s.now, note("")))
	}
}

func TestABacklogIsNotStoredAgainAsItIsStamped(t *testing.T) {
	const writes = 7000
	s := newSite(t, server.Config{})
	disk := &countedPuts{Store: s.enrolOnDisks(4, phone.Config{})[0]}
	s.writeBacklogOn(disk, writes)
	s.connect(s.phones[0])
	s.run(20 * time.Second)
	s.expect(server.Whole, writes)
	s.expectAllSafe()
	if disk.puts > writes+writes/100 {
		t.Errorf("%d writes took %d records", writes, disk.puts)
	}
}

func TestAWriteThatCannotBeReadHoldsUpNoOtherAndIsSentOnceItCanBe(t *testing.T) {
	const writes = 500
	for _, number := range []uint64{1, 7} {
		s := newSite(t, server.Config{})
		disk := s.enrolOnDisks(4, phone.Config{})[0]
		s.writeBacklogOn(disk, writes)
		disk.FailReads(func(key string) bool { return key == string(binary.BigEndian.AppendUint64([]byte("o"), number)) })
		s.connect(s.phones[0])
		s.run(5 * time.Second)
		if status := s.expect(server.Whole, writes-1); !strings.Contains(strings.Join(status.Except, ""), "cannot read") {
			t.Fatalf("the exceptions are %q", status.Except)
		}

		disk.FailReads(nil)
		s.run(5 * time.Second)
		if status := s.expect(server.Whole, writes); len(status.Except) > 0 {
			t.Errorf("the exceptions are %q", status.Except)
		}
		s.expectAllSafe()
	}
}
