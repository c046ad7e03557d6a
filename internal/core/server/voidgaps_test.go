package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// gapOnOnePhonesWord is a site whose blank server knows of two lost pages only from the first phone's shares.
func gapOnOnePhonesWord(t *testing.T) (s *site, lost trust.Key, missing int) {
	s = newSite(t, server.Config{PageSize: sharesPage})
	phones := s.join("a", "b", "c", "d", "e")
	s.writePages(2)
	s.settle()
	lost = s.server.Key()
	s.putAway(phones...)
	checkpoint.Open(phones[0].disk).Clear() // a checkpoint would bear the positions out, and so would the counts
	directory.Open(phones[0].disk).Fit(0, 0)
	s.phones = s.phones[1:]
	s.boot(phones[0].disk)
	slices.Reverse(s.phones)
	s.rebuildFrom(s.phones[0])
	s.pass(time.Hour)
	return s, lost, s.expect(server.Gaps, 0).Missing
}

func (s *site) expectGap(after string, state server.State, entries int) {
	s.t.Helper()
	list := must(s.server.Snapshot().Missing())
	listed := 0
	for _, r := range list.Unnamed {
		listed += r.Entries
	}
	chart := must(s.server.Chart(event.Entity{Type: "patient", Key: "P-0"})())
	if st := s.server.Status(); st.State != state || st.Missing != entries || listed != entries || chart.Standing.State != state || chart.MayLack != (entries > 0) {
		s.t.Fatalf("after %s, %d of %d are listed, the site stands at %+v, and a chart at %+v", after, listed, entries, st.Standing, chart.Standing)
	}
}

func TestAGapStaysListedAfterItsServerIsRevoked(t *testing.T) {
	for _, writtenOff := range []string{"never", "before", "after"} {
		t.Run("written off "+writtenOff, func(t *testing.T) {
			s, lost, missing := gapOnOnePhonesWord(t)
			state := server.Gaps
			writeOff := func(when string) {
				if when == writtenOff {
					check(t, s.server.WriteOffGap(s.server.EveryPosition(), true))
					state = server.CaughtUp
				}
			}
			writeOff("before")
			check(t, s.server.RevokeServer(s.root, lost))
			if void := s.server.Roster().Void(); missing == 0 || void[0].From != 1 {
				t.Fatalf("%d are missing, and %v are void", missing, void)
			}
			writeOff("after")
			s.run(5 * time.Second)
			s.expectGap("the revocation", state, missing)
			for i, next := range []func(){s.restart, s.replace} {
				next()
				s.connect(s.phones[0])
				s.run(20 * time.Second)
				s.pass(time.Hour)
				s.expectGap(fmt.Sprint("start ", i+1), state, missing)
			}
		})
	}
}

func TestAVoidGapEndsOnceItsEventsAreHeldForReview(t *testing.T) {
	s, lost, missing := gapOnOnePhonesWord(t)
	check(t, s.server.RevokeServer(s.root, lost))
	s.connect(s.phones[1:]...)
	s.run(10 * time.Second)
	s.expectReview(missing)
	s.expectGap("the others have come", server.Whole, 0)
	s.restart()
	if st := s.server.Status(); st.Missing != 0 {
		t.Errorf("after a restart, %d are missing", st.Missing)
	}
}

func TestTheWriteOffOfAVoidGapEndsOnceItsEventsAreAccepted(t *testing.T) {
	s, lost, missing := gapOnOnePhonesWord(t)
	check(t, s.server.RevokeServer(s.root, lost))
	check(t, s.server.WriteOffGap(s.server.EveryPosition(), true))
	s.connect(s.phones[1:]...)
	s.run(10 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(missing)))
	s.run(10 * time.Second)
	s.settle()
	s.expectBareWhole(missing)
	if left := s.server.Roster().WrittenOff(); len(left) > 0 {
		t.Errorf("%v are still written off", left)
	}
}

func TestAGapThatOnlyARevokedServerKnewOfIsNamed(t *testing.T) {
	for _, told := range []bool{false, true} {
		t.Run(fmt.Sprint("a phone tells of it too: ", told), func(t *testing.T) {
			s, phones := working(t, "n1", "n2", "n3", "d1", "d2", "d3", "d4")
			night, day := phones[:3:3], phones[3:]
			first := s.server.Term()
			s.putAway(phones...)
			s.replace()
			s.wake(phones...)
			s.run(10 * time.Second)
			s.putAway(day...)
			claim := wire.Inventory{}
			claim.Holdings.Index = event.Spans{{Term: first, From: 1, To: 9}}
			s.report(night[0].Phone, claim)
			s.run(time.Minute)
			if !s.server.Roster().Reached().Covers(claim.Holdings.Index[0]) {
				t.Fatal("the gap was not recorded")
			}

			s.replaceAndRevoke(s.phones[3:])
			s.wake(night...)
			if told {
				s.report(night[0].Phone, claim)
				s.expectHeldActs()
				return
			}
			s.expectException("the finding that 8 entries are lost")
			check(t, s.server.DismissActs(s.expectHeldActs("the finding that 8 entries are lost, up to "+claim.Holdings.Index[0].Last().String())))
			s.expectBareWhole(1)
		})
	}
}

// report has a connected phone say that it holds something.
func (s *site) report(from *phone.Phone, inventory wire.Inventory) {
	for conn, p := range s.conns {
		if p == from {
			s.server.Receive(s.serverNow(), conn, wire.Encode(&wire.Report{Term: s.server.Term(), Inventory: &inventory}))
		}
	}
}
