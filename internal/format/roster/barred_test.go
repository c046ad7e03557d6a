package roster_test

import (
	"testing"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

func TestAPhoneIsToBeUpgradedUntilItHasGivenItsAddress(t *testing.T) {
	s := runtest.NewSite(t, 1, "ann", "bea")
	for _, m := range s.Roster.Members() {
		if !s.Roster.HasPhonesToUpgrade() {
			t.Errorf("nothing waits for %s", m.Name)
		}
		s.Change(roster.Change{RescueAddresses: []unlock.Address{{Phone: m.Phone}}})
	}
	if s.Roster.HasPhonesToUpgrade() {
		t.Error("it still waits")
	}
}

func TestBarringNobodyDiffersFromNotSaying(t *testing.T) {
	s := runtest.NewSite(t, 1, "ann")
	before := s.Roster.Barred()
	s.Change(roster.Change{BarRevoked: true})
	if after := s.Roster.Barred(); before != nil || after == nil || len(after) > 0 {
		t.Errorf("it gave %#v, and then %#v", before, after)
	}
}

func TestAnExportThatHasNoRoomForAnOldVoidSpanIsNotSuspect(t *testing.T) {
	s := runtest.NewSite(t, 1, "ann")
	var extent, void event.Spans
	for n := range uint32(roster.MostVoidNamed + 1) {
		term := event.NewTerm(10+n, 0).WithPageSize(256)
		extent, void = append(extent, event.Span{Term: term, From: 1, To: 1}), append(void, event.Span{Term: term, From: 2, To: 9})
	}
	first := roster.Import{Extent: extent[:roster.MostVoidNamed], KeptOut: roster.KeptOut{Void: void[:roster.MostVoidNamed]}}
	s.Change(roster.Change{Import: &first})
	if len(s.Roster.Suspect(extent, roster.KeptOut{}, nil)) == 0 {
		t.Error("an export that knows of no revocation is believed")
	}
	if suspect := s.Roster.Suspect(extent, roster.KeptOut{Void: void[1:]}, nil); len(suspect) > 0 {
		t.Errorf("%v is suspect", suspect)
	}
}
