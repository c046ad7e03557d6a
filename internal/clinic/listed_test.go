package clinic_test

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// A lateStamp has a phone write a record, then green on P-1, and then red on p1. The first is stamped last.
type lateStamp struct {
	kind, key       string
	restarts, onApp bool
	noted           bool // the server has said where it goes, as those since 0.6.0 do
	linkElsewhere   bool // the phone's first write after its first restart was on another chart
}

func (c lateStamp) fault() string {
	s := clinictest.New()
	s.Write(1, "P-1", "triage", `{"category":"green"}`)
	s.Write(1, "p1", "triage", `{"category":"red"}`)
	s.Write(1, c.key, c.kind, `{"category":"yellow"}`)
	var written []event.ID
	for n, i := range []int{2, 0, 1} {
		e := &s.Entries[i]
		e.ID = event.ID{Phone: 1, Boot: 9, Counter: uint32(n + 1)}
		if c.restarts {
			e.ID = event.ID{Phone: 1, Boot: uint64(9 - n), Counter: 1}
		}
		if c.restarts && n > 0 {
			e.After = written[n-1]
		}
		written = append(written, e.ID)
	}
	s.Entries[2].Seen = event.Seen{}
	s.Entries = order.Arrange(s.Entries)
	if c.onApp {
		for i := range s.Entries {
			s.Entries[i].Moved = nil
		}
	}
	if c.linkElsewhere {
		s.Entries[1].ID.Counter, s.Entries[1].After = 2, event.ID{}
		written[1], s.Entries[2].After = s.Entries[1].ID, s.Entries[1].ID
	}
	if c.noted {
		s.Entries[0].NoteOvertaken(s.Entries[1].Listed())
		order.Arrange(s.Entries[:1])
	}
	p, _ := clinic.Site{Read: s.Read, Kin: s.SiteKin(), Relink: order.Relink}.Patient("P-1")
	var listed []event.ID
	for _, r := range p.Timeline {
		listed = append(listed, r.ID)
	}
	if slices.Equal(listed, written) && p.Triage.Category == "red" && len(p.Alerts) == 0 {
		return ""
	}
	return fmt.Sprintf("it is %s, with %v in the order %v", p.Triage.Category, p.Alerts, listed)
}

func TestARecordThatWasStampedLateKeepsItsPlaceAmongTwoSpellings(t *testing.T) {
	for _, c := range []lateStamp{
		{kind: "note", key: "P-1"},
		{kind: "note", key: "P-1", onApp: true},
		{kind: "note", key: "P-1", onApp: true, restarts: true},
		{kind: "triage", key: "P1"},
		{kind: "triage", key: "P1", onApp: true},
		{kind: "triage", key: "P1", restarts: true},
		{kind: "triage", key: "P1", onApp: true, restarts: true},
	} {
		if fault := c.fault(); fault != "" {
			t.Errorf("%+v: %s", c, fault)
		}
	}
}

func TestAnAppPlacesALateRecordThatIsAloneInItsChain(t *testing.T) {
	if fault := (lateStamp{kind: "triage", key: "P1", onApp: true, restarts: true, linkElsewhere: true, noted: true}).fault(); fault != "" {
		t.Error(fault)
	}
}

// Release 0.6.0 put no note on it, and the link is on a chart that the app lacks. Only a server can place it.
func TestAnAppRaisesALateRecordThatRelease060Stamped(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P-1", "triage", `{"category":"red"}`)
	s.Write(1, "P1", "triage", `{"category":"yellow"}`)
	later, late := &s.Entries[0], &s.Entries[1]
	later.ID, late.ID = event.ID{Phone: 1, Boot: 8, Counter: 2}, event.ID{Phone: 1, Boot: 9, Counter: 1}
	late.Time, late.Stamped, late.Seen = later.Time-60_000, later.Stamped+60, event.Seen{}
	if p, _ := (clinic.Site{Read: s.Read, Kin: s.SiteKin(), Relink: order.Relink}).Patient("P-1"); len(p.Alerts) == 0 {
		t.Errorf("it is %s, with no alert", p.Triage.Category)
	}
}
