package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func (s *site) writeRandomNotes() {
	for range 300 {
		must(s.phones[0].Write(s.now, noteBy(fmt.Sprintf(`{"text":"%x %x"}`, s.random.Uint64(), s.random.Uint64()))))
	}
}

// quietSite has eight phones, and too few records to fill a page.
func quietSite(t *testing.T) *site {
	s := newSite(t, server.Config{})
	s.enrolOnDisks(8, phone.Config{})
	s.writeRandomNotes()
	s.syncAll()
	return s
}

func TestAQuietSitesPhoneForgetsLastWeeksRecords(t *testing.T) {
	s := quietSite(t)
	for range 7 {
		s.pass(24 * time.Hour)
	}
	if items := s.phones[7].RunStore().Items(); len(items) > 0 {
		t.Errorf("it can still read %v", items)
	}
	if st := s.rebuildFrom(s.phones[6:]...); st.Events != 300 {
		t.Errorf("two phones bring back %d of 300", st.Events)
	}
}

func TestClosingAnOldPagePutsNoDoseInDoubt(t *testing.T) {
	s := quietSite(t)
	s.restart()
	s.connect(s.phones[:7]...)
	s.writeRandomNotes()
	s.run(10 * time.Second)
	s.pass(24*time.Hour - time.Minute)
	s.run(20 * time.Second)
	term, before := s.server.Term(), s.now.Wall
	if s.run(time.Minute); s.server.Term() == term {
		t.Fatal("the page is still open")
	}
	for _, silence := range s.server.Status().Silences {
		if silence.Knew > before {
			t.Errorf("the phone that has been away since yesterday puts today's doses in doubt: %+v", silence)
		}
	}
}

func TestAnOldPageStaysOpenUntilItIsLargeEnoughToBeCoded(t *testing.T) {
	s := newSite(t, server.Config{})
	s.enrolOnDisks(8, phone.Config{})
	for range 300 {
		must(s.phones[0].Write(s.now, noteBy(`{"text":"well"}`)))
	}
	for day := range 8 {
		if s.pass(24 * time.Hour); day == 3 {
			s.writeRandomNotes()
		}
	}
	if items := s.phones[7].RunStore().Items(); len(items) > 0 {
		t.Errorf("it can still read %v", items)
	}
}
