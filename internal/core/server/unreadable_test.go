package server_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// enrolOnDisks adds phones, and returns their stores.
func (s *site) enrolOnDisks(n int, pc phone.Config) (disks []*memstore.Store) {
	pc.Random = s.random
	for range n {
		st := memstore.New()
		if err := phone.Create(st, must(s.server.Invite(fmt.Sprint("phone-", len(s.phones)), "0", false)), s.random); err != nil {
			s.t.Fatal(err)
		}
		s.phones, disks = append(s.phones, must(phone.Open(st, pc))), append(disks, st)
		s.connect(s.phones[len(s.phones)-1])
		s.run(time.Second)
	}
	return disks
}

func failingTimes(n int) func(string) bool {
	return func(string) bool {
		n--
		return n >= 0
	}
}

func TestTheLastHoldersFailedReadsLoseNothing(t *testing.T) {
	for name, fail := range map[string]func(string) bool{"once": failingTimes(1), "for three seconds": runstore.IsKey} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{PageSize: 16})
			disks := s.enrolOnDisks(3, phone.Config{})
			s.write(64)
			s.syncAll()
			s.expectAllSafe()
			disks[0].FailReads(fail)
			s.replace()
			s.connect(s.phones[0])
			s.run(3 * time.Second)
			disks[0].FailReads(nil)
			s.run(3 * time.Second)
			if st := s.server.Status(); st.Events != 64 {
				t.Fatalf("%d of 64 are back", st.Events)
			}
		})
	}
}

func TestAServersFailedReadsLoseNothing(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 16}, make([]phone.Config, 3)...)
	s.write(64)
	s.syncAll()
	s.fileCache = memstore.NewFileCache()
	s.store.FailReads(runstore.IsKey)
	s.restart()
	s.run(10 * time.Second)
	if st := s.server.Status(); st.Missing != 64 {
		t.Errorf("%d are missing, while none can be read", st.Missing)
	}
	s.store.FailReads(nil)
	s.run(3 * time.Second)
	if st := s.server.Status(); st.Events != 64 {
		t.Fatalf("%d of 64 are back, with no phone to ask", st.Events)
	}
}

func TestNobodyStartsWithHalfItsState(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(3, phone.Config{})[0]
	s.restart() // so that the write stays local
	s.write(1)
	for key := range disk.List() {
		disk.FailReads(func(k string) bool { return k == key || strings.HasPrefix(key, "pi") && strings.HasPrefix(k, "pi") })
		if _, err := phone.Open(disk, phone.Config{}); !errors.Is(err, store.ErrUnreadable) {
			t.Errorf("a phone that cannot read %q starts with %v", key, err)
		}
	}
	s.store.FailReads(func(string) bool { return true })
	if _, err := server.Open(s.store, s.fileCache, s.cfg, s.now); !errors.Is(err, store.ErrUnreadable) {
		t.Errorf("a server that cannot read its roster starts with %v", err)
	}
}

func TestAnUnreadableWriteIsNotWrittenOver(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(3, phone.Config{})[0]
	s.restart()
	s.write(1)
	disk.FailReads(func(key string) bool { return key[0] == 'o' })
	s.phones[0] = must(phone.Open(disk, phone.Config{LeaveUnreadableWrites: true}))
	s.write(1)
	s.connect(s.phones...)
	s.run(3 * time.Second)
	if except := s.server.Status().Except; !slices.ContainsFunc(except, func(e string) bool { return strings.Contains(e, "cannot read") }) {
		t.Errorf("the server excepts only %q", except)
	}
	disk.FailReads(failingTimes(1))
	if outbox := must(phone.Open(disk, phone.Config{})).Outbox(); len(outbox) != 1 || s.server.Status().Events != 1 {
		t.Fatalf("%d writes are left to send, not the unreadable one", len(outbox))
	}
}

// writePhotos has the first phone make writes that compress to about so many bytes, and waits for each.
func (s *site) writePhotos(n, bytes int) {
	for range n {
		photo := make([]byte, bytes)
		must(s.random.Read(photo))
		must(s.phones[0].Write(s.now, event.Write{
			Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "note", Body: fmt.Appendf(nil, `{"photo":"%x"}`, photo),
		}))
		s.run(time.Second)
	}
}

func TestDutyWithinTheBudgetIsKept(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.writePhotos(20, 10_000)
	s.expectAllSafe()
	for _, p := range s.phones {
		p.SetBudget(p.RunStore().Bytes() * 101 / 100)
		p.Drain(s.now)
		if held := p.RunStore().Holdings().Whole.Len(); held != 20 {
			t.Errorf("it holds %d of 20", held)
		}
		p.SetBudget(p.RunStore().Bytes() / 2)
		if warnings := p.Drain(s.now).Warnings; !slices.ContainsFunc(warnings, func(w string) bool { return strings.Contains(w, "dropped its copies") }) {
			t.Errorf("it dropped copies, and said %q", warnings)
		}
	}
}
