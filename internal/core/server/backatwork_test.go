package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A writtenOffSite has written off a phone, whose one write is still to reach a server.
type writtenOffSite struct {
	*site
	author  trust.Secret
	written int64
}

// siteThatWroteOff has the phone write at one of three moments. Others write before the write-off, and after the last of them.
func siteThatWroteOff(t *testing.T, wrote string) *writtenOffSite {
	s := &writtenOffSite{}
	s.site, s.author = siteWithAPhoneToLose(t, 5)
	at := func(moment string) {
		if s.run(3 * time.Second); moment == wrote {
			s.written = s.now.Wall
		}
		s.run(3 * time.Second)
	}
	at("before its write-off")
	s.write(10)
	s.syncAll()
	check(t, s.server.WriteOffPhone("lost", true))
	at("after its write-off")
	s.write(10)
	s.syncAll()
	at("in the outage")
	return s
}

func (s *writtenOffSite) holderHasTheWrite() stretch.Stretch {
	return s.plantAt(s.written, s.phones[0], s.author, s.author, "morphine")
}

func (s *writtenOffSite) writtenOff() bool {
	m, _ := s.server.Roster().Member(roster.IDOf(s.author.Key()))
	return m.WrittenOff
}

// receiveInRebuild gives a holder's file to a blank server, whose requests for any term but one are lost.
func (s *writtenOffSite) receiveInRebuild(fetched event.Term) server.Status {
	s.t.Helper()
	s.passes = func(m wire.Message) bool {
		ask, forHistory := m.(*wire.Ask)
		return !forHistory || ask.Spans[0].Term == fetched
	}
	inFile := s.holderHasTheWrite()
	s.rebuildFrom(s.phones[1:]...)
	check(s.t, s.server.ReceiveCarried(s.phones[0].Key(), inFile, &server.ReceivedWrites{}))
	s.run(2 * time.Second)
	s.passes = nil
	return s.server.Status()
}

func TestOnlyALaterWriteEndsAWriteOffOnAnyServer(t *testing.T) {
	ways := map[string]func(s *writtenOffSite){
		"the same server": func(s *writtenOffSite) {
			s.holderHasTheWrite()
			s.pass(time.Second)
		},
		"a restart": func(s *writtenOffSite) {
			s.holderHasTheWrite()
			s.restart()
			s.connect(s.phones...)
		},
		"a rebuild": func(s *writtenOffSite) {
			s.holderHasTheWrite()
			s.rebuildFrom(s.phones...)
		},
		"a holder's file, before the history": func(s *writtenOffSite) {
			if st := s.receiveInRebuild(0); st.Events != 1 {
				s.t.Fatalf("the server should have only the holder's write, and has %d", st.Events)
			}
			s.pass(time.Second)
		},
		"a second rebuild": func(s *writtenOffSite) {
			s.rebuildFrom(s.phones...)
			s.holderHasTheWrite()
			s.rebuildFrom(s.phones...)
		},
		"a holder's file": func(s *writtenOffSite) {
			inFile := s.holderHasTheWrite()
			s.rebuildFrom(s.phones[1:]...)
			check(s.t, s.server.ReceiveCarried(s.phones[0].Key(), inFile, &server.ReceivedWrites{}))
		},
		"a holder that is leaving": func(s *writtenOffSite) {
			s.rebuildFrom(s.phones...)
			s.unplug(s.phones[0])
			s.holderHasTheWrite()
			s.beginRetiring("phone-0")
			s.connect(s.phones[0])
			s.awaitRetired(s.phones[0])
			s.phones = s.phones[1:]
		},
	}
	for way, bring := range ways {
		for _, wrote := range []string{"before its write-off", "after its write-off", "in the outage"} {
			t.Run(way+"/"+wrote, func(t *testing.T) {
				t.Parallel()
				s := siteThatWroteOff(t, wrote)
				bring(s)
				for _, where := range []string{"that server", "the next"} {
					s.run(5 * time.Second)
					s.syncAll()
					if events := s.server.Status().Events; events != 21 || s.writtenOff() != (wrote == "before its write-off") {
						t.Fatalf("on %s, with %d events, the phone is written off: %v", where, events, s.writtenOff())
					}
					s.rebuildFrom(s.phones...)
				}
			})
		}
	}
}

// The entry that dates an old write-off is in one of the last pages to come.
func TestAPhoneIsBackAtWorkBeforeTheEntryThatDatesItsWriteOffIs(t *testing.T) {
	s := siteThatWroteOff(t, "in the outage")
	s.restart()
	s.connect(s.phones...)
	s.run(3 * time.Second)
	s.write(1)
	s.syncAll()
	s.written = s.now.Wall
	if st := s.receiveInRebuild(s.server.Term()); st.State != server.Rebuilding || st.Events != 2 || s.writtenOff() {
		t.Errorf("the site is %s with %d events, and the phone is written off: %v", st.State, st.Events, s.writtenOff())
	}
}

func TestAWriteOffThatAFastClockDatedStillEnds(t *testing.T) {
	s := &writtenOffSite{}
	s.site, s.author = siteWithAPhoneToLose(t, 5)
	s.now.Wall += time.Hour.Milliseconds()
	s.rebuildFrom(s.phones...)
	s.write(10)
	s.syncAll()
	check(t, s.server.WriteOffPhone("lost", true))
	s.run(3 * time.Second)
	s.now.Wall -= time.Hour.Milliseconds()
	s.written = s.now.Wall
	s.holderHasTheWrite()
	s.rebuildFrom(s.phones...)
	if s.run(5 * time.Second); s.writtenOff() {
		t.Error("the phone is still written off")
	}
}
