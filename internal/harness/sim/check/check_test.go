package check_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

var patient = event.Entity{Type: "patient", Key: "P-1"}

var term = event.NewTerm(1, 0).WithPageSize(16)

// A site has four phones. The first two have written four safe events in turn, and the first three hold them all.
type site struct {
	*check.Record
	disks   []*check.Disk
	history []event.Entry
	boot    uint64
	now     time.Duration
}

func at(seq uint32) event.Position { return event.Position{Term: term, Seq: seq} }

func newSite() *site {
	s := &site{}
	s.Record = check.New(func() time.Duration { return s.now })
	for n := range event.PhoneID(4) {
		s.disks = append(s.disks, s.NewDisk(fmt.Sprint("phone-", n), n+1))
	}
	for n := range 4 {
		s.history = append(s.history, s.write(n%2, event.Seen{}))
	}
	s.Stamped(s.history)
	s.NewDisk("A", 0).Keep("page", s.history)
	for _, d := range s.disks[:3] {
		d.Keep("page", s.history)
	}
	for _, e := range s.history {
		s.Told(e.ID, event.Safe, e.Position)
	}
	return s
}

// write gives the entry that would come next.
func (s *site) write(phone int, seen event.Seen) event.Entry {
	n := uint32(len(s.history) + 1)
	e := event.Event{
		ID: event.ID{Phone: s.disks[phone].Enrolment, Boot: s.boot, Counter: n}, Kind: "dose", Entities: []event.Entity{patient},
		Seen: seen, Body: fmt.Appendf(nil, `{"n":%d}`, n),
	}
	s.Wrote(s.disks[phone], fmt.Sprint(n), e)
	return event.Entry{Event: e, Position: at(n), Counts: []uint32{n}}
}

func (s *site) inOrder(history []event.Entry) error { return s.InOrder(history, check.Doubt{}) }

// reboot cuts the power of the first phone, whose outbox is then found to hold one write.
func (s *site) reboot(survivor event.ID) {
	s.boot++
	s.disks[0].Rebooted()
	s.disks[0].Outbox(map[event.ID]event.State{survivor: event.Local})
}

// twoBoots has the first phone write once, and after a power cut twice more, with none of it confirmed. The first
// write survives, and is stamped last.
func (s *site) twoBoots() (survivor, link, next event.Entry) {
	survivor = s.write(0, event.Seen{})
	s.reboot(survivor.ID)
	link = s.write(0, event.Seen{})
	s.history = append(s.history, link)
	next = s.write(0, event.Seen{})
	survivor.Position = at(9)
	return survivor, link, next
}

func (s *site) claim() check.Claim { return check.Claim{Disks: s.disks, Since: time.Hour} }

func (s *site) pick(places ...int) (entries []event.Entry) {
	for _, i := range places {
		entries = append(entries, s.history[i])
	}
	return entries
}

func TestATrueAccountPasses(t *testing.T) {
	s := newSite()
	answer := check.Answer{History: s.history}
	s.disks[0].Destroy()
	s.disks[1].Destroy()
	if err := errors.Join(
		s.inOrder(s.history), s.Includes(s.history, s.claim()), s.Accounts(s.history, check.Gaps{}, s.claim()),
		s.Survives(s.disks), s.disks[2].AllSafe(), check.Same(answer, answer), check.ChartOf(s.history, patient, s.history), s.Err(),
	); err != nil {
		t.Fatal(err)
	}
}

// stampAgain gives an event a second stamp, which the first phone keeps.
func (s *site) stampAgain(place int) {
	again := s.pick(place)
	again[0].Position = at(9)
	s.Stamped(again)
	s.disks[0].Keep("again", again)
}

func TestASecondStampAfterAVoidOneIsOwedOnlyFromWhenItWasHeld(t *testing.T) {
	s := newSite()
	claim := s.claim()
	claim.Void = event.Spans{at(3).Span()}
	s.now = claim.Since
	s.stampAgain(2)
	if err := s.Includes(s.pick(0, 1, 3), claim); err != nil {
		t.Fatal(err)
	}
}

// Each plant returns a checker's finding, or leaves one in the record.
var plants = map[string]struct {
	want  error
	plant func(s *site) error
}{
	"an event is absent": {check.ErrLost, func(s *site) error { return s.Includes(s.pick(0, 1, 3), s.claim()) }},
	"an event with a void stamp and a good one is absent": {check.ErrLost, func(s *site) error {
		again, claim := s.history[2], s.claim()
		again.Position, claim.Void = at(9), event.Spans{at(9).Span()}
		s.Stamped([]event.Entry{again})
		return s.Includes(s.pick(0, 1, 3), claim)
	}},
	"an event that was stamped again after a void stamp is absent": {check.ErrLost, func(s *site) error {
		claim := s.claim()
		claim.Void = event.Spans{at(3).Span()}
		s.stampAgain(2)
		return s.Includes(s.pick(0, 1, 3), claim)
	}},
	"a write that has long been safe is absent": {check.ErrLost, func(s *site) error { return s.HasWhatWasSafe(s.pick(0, 1, 3), time.Second) }},
	"the last holders are lost":                 {check.ErrLost, func(s *site) error { return s.Survives(s.disks[3:]) }},
	"a roomy phone drops a third copy":          {check.ErrLost, func(s *site) error { s.disks[2].Drop("page"); return nil }},
	"a third copy is released": {check.ErrLost, func(s *site) error {
		s.disks[2].Prunes = true
		s.disks[2].Released(nil, event.Spans{{Term: term, From: 1, To: 4}})
		s.disks[2].Drop("page")
		return nil
	}},
	"a clone's copy is counted towards safe": {check.ErrLost, func(s *site) error {
		e := []event.Entry{s.write(0, event.Seen{})}
		s.Stamped(e)
		for _, d := range []*check.Disk{s.disks[0], s.disks[1], s.NewDisk("clone", s.disks[1].Enrolment), s.NewDisk("B", 0)} {
			d.Keep("tail", e)
		}
		s.Told(e[0].ID, event.Safe, e[0].Position)
		return nil
	}},
	"local is said before the write is stored": {check.ErrLost, func(s *site) error {
		s.Told(s.write(0, event.Seen{}).ID, event.Local, event.Position{})
		return nil
	}},
	"an id is used again": {check.ErrLost, func(s *site) error { s.Wrote(s.disks[0], "", s.history[0].Event); return nil }},

	"an event comes twice":  {check.ErrTwice, func(s *site) error { return s.inOrder(s.pick(0, 1, 1)) }},
	"a form is filed twice": {check.ErrTwice, func(s *site) error { s.Repeats(s.disks[1], "4", event.ID{}); return nil }},

	"an author's events are swapped":  {check.ErrReordered, func(s *site) error { return s.inOrder(s.pick(2, 0)) }},
	"two authors' events are swapped": {check.ErrReordered, func(s *site) error { return s.inOrder(s.pick(1, 0)) }},
	"a boot precedes an unconfirmed write of the last": {check.ErrReordered, func(s *site) error {
		survivor, link, _ := s.twoBoots()
		return s.inOrder([]event.Entry{link, survivor})
	}},
	"a boot's link passes over an unconfirmed write": {check.ErrReordered, func(s *site) error {
		s.reboot(s.write(0, event.Seen{}).ID)
		s.Wrote(s.disks[0], "", event.Event{ID: event.ID{Phone: 1, Boot: 1, Counter: 1}, After: s.history[2].ID})
		return nil
	}},
	"a boot's link goes back to an older write that is still in the outbox": {check.ErrReordered, func(s *site) error {
		older := s.write(0, event.Seen{})
		s.history = append(s.history, older)
		s.reboot(s.write(0, event.Seen{}).ID)
		s.reboot(older.ID)
		s.Wrote(s.disks[0], "", event.Event{ID: event.ID{Phone: 1, Boot: 2, Counter: 1}, After: older.ID})
		return nil
	}},
	"two boots are swapped, with no link and no admission": {check.ErrReordered, func(s *site) error {
		survivor, _, next := s.twoBoots()
		return s.inOrder([]event.Entry{next, survivor})
	}},
	"two boots are swapped and doubted, though their link is named": {check.ErrReordered, func(s *site) error {
		survivor, link, next := s.twoBoots()
		return s.InOrder([]event.Entry{next, survivor}, check.Doubt{Phones: []event.PhoneID{1}, Named: []check.Hole{{ID: link.ID}}})
	}},
	"an event precedes what its author saw": {check.ErrReordered, func(s *site) error {
		e := s.write(2, event.Seen{All: event.Spans{at(4).Span()}})
		e.Position.Term = 0
		return s.inOrder([]event.Entry{e, s.history[3]})
	}},
	"a position is given twice": {check.ErrReordered, func(s *site) error {
		e := s.history[0]
		e.Position = at(2)
		s.Stamped([]event.Entry{e})
		return nil
	}},
	"an event is at its second stamp": {check.ErrReordered, func(s *site) error {
		history := slices.Clone(s.history)
		history[3].Position = at(5)
		return s.Accounts(history, check.Gaps{}, s.claim())
	}},

	"a gap is listed without its name": {check.ErrHidden, func(s *site) error {
		return s.Accounts(s.pick(0, 1, 3), check.Gaps{Positions: event.Spans{at(3).Span()}}, s.claim())
	}},
	"an unnamed gap is not listed": {check.ErrHidden, func(s *site) error {
		s.disks[3].Keep("tail", s.pick(3))
		return s.Accounts(s.pick(3), check.Gaps{}, check.Claim{Disks: s.disks[3:]})
	}},
	"a gap is listed under another's name": {check.ErrHidden, func(s *site) error {
		return s.Accounts(s.pick(0, 1, 3), check.Gaps{Named: []check.Hole{{Position: at(3), ID: s.history[2].ID, Kind: "dose"}}}, s.claim())
	}},
	"an order is doubted for no reason": {check.ErrHidden, func(s *site) error {
		return s.Founded(s.history, check.Doubt{Phones: []event.PhoneID{1}})
	}},
	"a chart's hole is not admitted": {check.ErrHidden, func(*site) error { return check.Marked([]event.Entry{{}}, 1, false) }},
	"an author claims to have seen more": {check.ErrHidden, func(s *site) error {
		s.write(3, event.Seen{All: event.Spans{at(1).Span()}})
		return nil
	}},
	"stamped is said of another's position": {check.ErrHidden, func(s *site) error { s.Told(s.history[0].ID, event.Stamped, at(2)); return nil }},
	"stamped is said before the server's disk has it": {check.ErrHidden, func(s *site) error {
		e := s.write(0, event.Seen{})
		s.Stamped([]event.Entry{e})
		s.Told(e.ID, event.Stamped, e.Position)
		return nil
	}},
	"a receipt leaves a hole unnamed": {check.ErrHidden, func(s *site) error { s.disks[3].Receipted(at(5)); return nil }},

	"a write never leaves its outbox": {check.ErrWaited, func(s *site) error {
		s.disks[0].Outbox(map[event.ID]event.State{s.history[0].ID: event.Stamped})
		return s.disks[0].AllSafe()
	}},
	"a write is not stamped in time": {check.ErrWaited, func(s *site) error {
		s.reboot(s.write(0, event.Seen{}).ID)
		return s.disks[0].Reached(event.Stamped, time.Second)
	}},
	"a good write is set aside": {check.ErrWaited, func(s *site) error { s.Told(s.history[0].ID, event.Refused, at(0)); return nil }},

	"two servers' histories differ": {check.ErrDiffers, func(s *site) error {
		return check.Same(check.Answer{History: s.history}, check.Answer{History: s.pick(0, 1, 2)})
	}},
	"two servers' fingerprints differ": {check.ErrDiffers, func(*site) error {
		return check.Same(check.Answer{Fingerprints: []event.Hash{{1}}}, check.Answer{Fingerprints: []event.Hash{{2}}})
	}},
	"a chart differs from the history": {check.ErrDiffers, func(s *site) error { return check.ChartOf(s.history, patient, s.pick(0, 1, 3, 2)) }},

	"a body is altered": {check.ErrStranger, func(s *site) error {
		history := slices.Clone(s.history)
		history[1].Body = []byte(`{"n":20}`)
		return s.inOrder(history)
	}},
	"a stranger is sent history": {check.ErrStranger, func(*site) error { return check.SaysNothing("A", "stranger", &wire.Runs{}) }},
	"a stranger is welcomed":     {check.ErrStranger, func(*site) error { return check.SaysNothing("A", "stranger", &wire.Welcome{}) }},
}

func TestEachPlantedFaultIsCaught(t *testing.T) {
	for name, c := range plants {
		s := newSite()
		if got := cmp.Or(c.plant(s), s.Err()); !errors.Is(got, c.want) {
			t.Errorf("%s: want %q, got %v", name, c.want, got)
		}
	}
}

func TestBootsWithNoLinkMayGoByPositionIfThatIsAdmitted(t *testing.T) {
	s := newSite()
	survivor, _, next := s.twoBoots()
	history, admitted := []event.Entry{next, survivor}, check.Doubt{Phones: []event.PhoneID{1}}
	if err := errors.Join(s.InOrder(history, admitted), s.Founded(history, admitted), s.Err()); err != nil {
		t.Fatal(err)
	}
}

func TestABootDoesNotFollowAWriteThatThePowerCutTook(t *testing.T) {
	s := newSite()
	kept := s.write(0, event.Seen{})
	s.history = append(s.history, kept)
	taken := s.write(0, event.Seen{})
	s.reboot(kept.ID)
	next := s.write(0, event.Seen{})
	taken.Position = at(9) // as from an image of the disk
	if err := errors.Join(s.inOrder([]event.Entry{kept, next, taken}), s.Err()); err != nil {
		t.Fatal(err)
	}
}
