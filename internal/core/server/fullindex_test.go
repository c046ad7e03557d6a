package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

const filledBudget = 300_000

// filledSite has four phones that have written until a write could not become safe.
func filledSite(t *testing.T) *site {
	s := newSite(t, server.Config{}, slices.Repeat([]phone.Config{{Budget: filledBudget}}, 4)...)
	for s.server.Status().Unsafe == 0 {
		s.writeScans(32)
		s.syncAll()
	}
	return s
}

// siteOfFullPhones has four phones whose duty takes all their room, so that no new write can become safe.
func siteOfFullPhones(t *testing.T) *site {
	s := filledSite(t)
	for _, p := range s.phones {
		p.SetBudget(p.RunStore().Bytes() * 101 / 100)
	}
	s.syncAll()
	return s
}

// writeOneNote has a phone write about a patient drawn at random.
func (s *site) writeOneNote(p *phone.Phone) event.ID {
	patient := event.Entity{Type: "patient", Key: fmt.Sprint("P-", s.random.Uint64()%100)}
	return must(p.Write(s.now, event.Write{Entities: []event.Entity{patient}, Kind: "note", Body: []byte(`{}`)}))
}

// stampWithNoReceipt has the server stamp some writes of a phone, and cuts the phone off before the receipt arrives.
func (s *site) stampWithNoReceipt(p *phone.Phone, writes int) {
	var id event.ID
	for range writes {
		id = s.writeOneNote(p)
	}
	s.passes = func(m wire.Message) bool {
		runs, ok := m.(*wire.Runs)
		return !ok || len(runs.Receipt) == 0
	}
	for !s.server.Has(id) {
		s.run(20 * time.Millisecond)
	}
	s.unplug(p)
	s.passes = nil
}

// writeLater has a sync pass, and then gives three phones later positions, which they keep as their own receipts.
func (s *site) writeLater() {
	s.syncAll()
	for i := range 30 {
		s.writeOneNote(s.phones[1+i%3])
		s.run(200 * time.Millisecond)
	}
}

// Without the index, the writes would be stamped again, and their first positions would be a gap for ever.
func TestFullPhonesKeepTheIndexOfWritesWhoseReceiptWasLost(t *testing.T) {
	s := siteOfFullPhones(t)
	s.stampWithNoReceipt(s.phones[0], 100)
	s.writeLater()
	written := s.server.Status().Events
	s.replace()
	s.connect(s.phones...)
	s.run(time.Minute)
	if st := s.expect(server.Whole, written); st.Positions != written {
		t.Errorf("%d writes have %d positions", written, st.Positions)
	}
}

func TestFullPhonesKeepAnIndexWhileItsAuthorIsAwayThroughTwoServers(t *testing.T) {
	s := siteOfFullPhones(t)
	s.stampWithNoReceipt(s.phones[0], 100)
	s.writeLater()
	written := s.server.Status().Events + 30
	s.replace()
	s.connect(s.phones[1:]...)
	s.run(time.Minute)
	s.writeLater()
	s.replace()
	s.connect(s.phones...)
	s.run(time.Minute)
	if st := s.expect(server.Whole, written); st.Positions != written {
		t.Errorf("%d writes have %d positions", written, st.Positions)
	}
}

func TestFullPhonesKeepTheIndexOfAnOutsideWriteThatIsNeverSafe(t *testing.T) {
	s := siteOfFullPhones(t)
	send := func() {
		for n := range 150 {
			body := fmt.Appendf(nil, `{"text":%q}`, event.Digest([]byte{byte(n)}))
			must(s.server.Submit(fmt.Sprint("key-", n), event.Write{Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint("P-", n)}}, Kind: "note", Body: body}))
		}
		s.run(time.Second)
	}
	send()
	s.writeLater()
	for range 10 {
		s.writeOneNote(s.phones[0])
		s.run(200 * time.Millisecond)
	}
	written := s.server.Status().Events
	s.replace()
	s.connect(s.phones...)
	s.run(time.Minute)
	send()
	s.run(time.Minute)
	s.expect(server.Whole, written)
}

func TestFullPhonesDropAnIndexOnceItsAuthorHasTheReceipt(t *testing.T) {
	s := siteOfFullPhones(t)
	s.stampWithNoReceipt(s.phones[0], 100)
	last := event.Position{Term: s.server.Term(), Seq: uint32(s.server.Status().Positions)}
	s.run(time.Second)
	s.connect(s.phones[0])
	s.writeLater()
	for _, p := range s.phones[1:] {
		if p.RunStore().Holdings().Index.Has(last) {
			t.Error("a full phone still has an index that nobody relies on")
		}
	}
}

// sendOutsideNotes sends the same writes each time. At a full site none becomes safe, and their index outgrows a quarter of a budget.
func (s *site) sendOutsideNotes() {
	for n := range 6000 {
		patient := event.Entity{Type: "patient", Key: fmt.Sprint("P-", n)}
		must(s.server.Submit(fmt.Sprint("key-", n), event.Write{Entities: []event.Entity{patient}, Kind: "note", Body: []byte(`{}`)}))
		if n%200 == 199 {
			s.run(200 * time.Millisecond)
		}
	}
}

// Once its index is dropped, a position whose write was sent again looks like one whose write was lost.
func TestAFalseGapFromDroppedIndexesLosesNothingAndCanBeWrittenOff(t *testing.T) {
	s := siteOfFullPhones(t)
	s.sendOutsideNotes()
	s.writeLater()
	written := s.server.Status().Events
	s.replace()
	s.connect(s.phones...)
	s.run(20 * time.Second)
	s.sendOutsideNotes()
	s.run(20 * time.Second)
	s.expect(server.Gaps, written)
	check(t, s.server.WriteOffGap(s.server.EveryPosition(), true))
	s.run(5 * time.Second)
	s.expect(server.Whole, written)
	s.expectException("missing entries, written off")
}

// A folder stays within its budget only while its live records take no more than 85% of that.
func TestTheIndexesOfUnsafeWritesStayWithinAPhonesBudget(t *testing.T) {
	s := filledSite(t)
	s.sendOutsideNotes()
	var percent int64
	for _, p := range s.phones {
		percent = max(percent, 100*p.Status().Bytes/filledBudget)
	}
	knownbug.Expect(t, "R17", percent <= 85, "a phone's live records take %d%% of its budget", percent)
}
