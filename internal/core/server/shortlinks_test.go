package server_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// runOnShortLinks runs the site until it is done, or for some time. All its links end, and are made again half a second
// later, whenever a message is one too many for the function that each new set of them is given.
func (s *site) runOnShortLinks(d time.Duration, newLinks func() (ends func(wire.Message) bool), done func() bool) {
	for end := s.now.Mono + d; s.now.Mono < end && !done(); {
		ends, cut := newLinks(), false
		s.passes = func(m wire.Message) bool {
			cut = cut || ends(m)
			return !cut
		}
		for !cut && s.now.Mono < end && !done() {
			s.run(20 * time.Millisecond)
		}
		s.passes = nil
		for _, p := range s.phones {
			s.unplug(p)
		}
		s.run(500 * time.Millisecond)
		s.connect(s.phones...)
	}
}

func after(bytes int) func(wire.Message) bool {
	return func(m wire.Message) bool {
		bytes -= len(wire.Encode(m))
		return bytes < 0
	}
}

func TestAWriteLargerThanAnyConnectionBecomesSafe(t *testing.T) {
	const body, link = 700_000, 100_000
	for _, phones := range []int{4, 30} {
		for _, kind := range []string{"note", "allergy"} { // only the first is held apart from its page
			t.Run(fmt.Sprint(kind, " at a site of ", phones), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, server.Config{}, make([]phone.Config, phones)...)
				for _, p := range s.phones { // each is known to be fast, and so takes its turn as a keeper
					s.writeLarge(p, 10_000)
				}
				s.syncAll()
				scan := make([]byte, body)
				must(s.random.Read(scan))
				write := func(kind, body string) event.ID {
					return must(s.phones[0].Write(s.now, clinical(kind, body, event.Entity{Type: "patient", Key: "P-1"})))
				}
				ids := []event.ID{write(kind, fmt.Sprintf(`{"scan":"%x"}`, scan)), write("note", `{"text":"behind it"}`)}
				safe := func() bool {
					return !slices.ContainsFunc(ids, func(id event.ID) bool { return s.told[id] != event.Safe })
				}
				s.runOnShortLinks(time.Minute, func() func(wire.Message) bool {
					s.write(2) // so that what waits for copies is never the same twice
					return after(link)
				}, safe)
				if !safe() {
					t.Errorf("after a minute it is %s, and the next write %s", s.told[ids[0]], s.told[ids[1]])
				}
			})
		}
	}
}

func TestAFastPhoneIsAskedForNoMoreThanItsConnectionsCarry(t *testing.T) {
	s := newSite(t, server.Config{}, phone.Config{})
	s.writeLarge(s.phones[0], 500_000)
	s.run(time.Second)
	id := s.writeLarge(s.phones[0], 150_000)
	stamped := func() bool { return s.told[id] == event.Stamped }
	if s.runOnShortLinks(time.Minute, func() func(wire.Message) bool { return after(12_000) }, stamped); !stamped() {
		t.Errorf("after a minute it is %s", s.told[id])
	}
}

func TestALongUploadIsNotSentAgainForWantOfItsReceipt(t *testing.T) {
	const body = 300_000
	s := newSite(t, server.Config{}, phone.Config{})
	id := s.writeLarge(s.phones[0], body)
	lost := 0
	s.runOnShortLinks(time.Minute, func() func(wire.Message) bool {
		full := after(body / 3)
		return func(m wire.Message) bool {
			if runs, ok := m.(*wire.Runs); ok && len(runs.Receipt) > 0 && lost < 5 {
				lost++
				return true
			}
			return full(m)
		}
	}, func() bool { return s.told[id] == event.Stamped })
	if s.told[id] != event.Stamped || lost < 5 || s.fetched > 3*body {
		t.Errorf("it is %s after %d lost receipts and %d bytes", s.told[id], lost, s.fetched)
	}
}

func TestASyncEndsOnShortLinksWhileTheSiteWrites(t *testing.T) {
	const notes, body, link = 400, 2000, 100_000
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...)
	for range notes {
		s.writeLarge(s.phones[0], body)
	}
	s.run(5 * time.Second)
	reader := slices.MinFunc(s.phones, func(a, b *phone.Phone) int { return cmp.Compare(entriesOn(a), entriesOn(b)) })
	if entriesOn(reader) > notes/2 {
		t.Fatalf("every phone has %d entries already", entriesOn(reader))
	}
	reader.Sync(s.now)
	hasAll := func() bool { return entriesOn(reader) >= notes }
	s.runOnShortLinks(10*time.Second, func() func(wire.Message) bool {
		s.write(1)
		return after(link)
	}, hasAll)
	if !hasAll() {
		t.Errorf("the phone has %d of %d entries", entriesOn(reader), notes)
	}
}

func entriesOn(p *phone.Phone) int { return p.RunStore().Holdings().Whole.Len() }

func TestASyncEndsThoughItsGrowingSectionIsLargerThanAnyConnection(t *testing.T) {
	const notes, body, link = 40, 15_000, 100_000
	s := newSite(t, server.Config{}, make([]phone.Config, 30)...)
	for _, p := range s.phones { // each is known to be fast, so that keepers are taken in turn
		s.writeLarge(p, 10_000)
	}
	s.syncAll()
	for range notes {
		s.writeLarge(s.phones[0], body)
	}
	s.run(5 * time.Second)
	reader := s.phones[20] // which has no turn as a keeper, so that all it lacks is in one piece
	reader.Sync(s.now)
	first := event.Span{Term: s.server.Term(), From: 1, To: uint32(s.server.Status().Events)}
	hasAll := func() bool { return reader.RunStore().Holdings().Whole.Covers(first) }
	asked := s.now.Wall
	ended := func() bool { return hasAll() && reader.Status().AsOf >= asked }
	s.runOnShortLinks(10*time.Second, func() func(wire.Message) bool {
		s.write(1)
		return after(link)
	}, ended)
	if !ended() {
		t.Errorf("the phone has %v", reader.RunStore().Holdings().Whole)
	}
}
