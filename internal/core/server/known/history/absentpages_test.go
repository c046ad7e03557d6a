package history_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func hold(h *historytest.Fixture, e event.Event) {
	h.Site.Stamp(e)
	h.Hold(h.Seal(h.Site.Entries[len(h.Site.Entries)-1:], run.Whole))
}

func TestAnAbsentPageHidesNoHoleOfAPhoneThatWasEnrolledLater(t *testing.T) {
	h := historytest.New(t, "ann")
	inThePage := h.Stamp(5)[4].ID
	h.Hold(h.Seal(h.Stamp(1), run.Whole))
	h.Site.OpenTerm()
	h.Site.Change(roster.Change{Enrol: &roster.Enrolment{Key: trust.Key{1}, Name: "bea"}})
	skipped := h.Site.Write(1, "never stamped")
	hold(h, h.Site.Write(1, "copied in time"))
	if awaited := h.Unsent().Awaited; !awaited.Has(skipped.ID) || awaited.Has(inThePage) {
		t.Errorf("it lists %v, and not just %v", awaited, skipped.ID)
	}
}

func TestAnAbsentPageHidesNoHoleInABootThatBeganLater(t *testing.T) {
	h := historytest.New(t, "ann")
	h.Stamp(5)
	h.Hold(h.Seal(h.Stamp(1), run.Whole))
	second := h.Site.Write(0, "after a restart")
	second.ID.Boot, second.ID.Counter = second.ID.Boot+1, 2
	hold(h, second)
	if awaited := h.Unsent().Awaited; awaited.Len() != 1 || awaited[0].Boot != second.ID.Boot {
		t.Errorf("it lists %v, and not just that boot's first write", awaited)
	}
}

func TestARecordThatIsImportedOutOfAnAbsentPageShowsNoHoleAfterIt(t *testing.T) {
	h := historytest.New(t, "ann")
	lost := h.Stamp(5)
	h.Hold(h.Seal(h.Stamp(1), run.Whole))
	again := lost[1].Event
	again.NoteFormerPositions(lost[1].Position)
	hold(h, again)
	if awaited := h.Unsent().Awaited; len(awaited) > 0 {
		t.Errorf("it lists %v, which are in the absent page", awaited)
	}
}

func TestTheHolesOfAWrittenOffPhoneAreNoGapsWhileItIsSendingThem(t *testing.T) {
	h := historytest.New(t, "ann")
	skipped := h.Site.Write(0, "still in its outbox")
	h.Hold(h.Seal(h.Stamp(1), run.Whole))
	h.Site.Change(roster.Change{WriteOff: &roster.WriteOff{Line: skipped.ID.Phone}, Stamped: h.Extent})
	h.IsConnected = func(phone event.PhoneID) bool { return phone == skipped.ID.Phone }
	if unsent := h.Unsent(); len(unsent.Lost) > 0 || !unsent.Awaited.Has(skipped.ID) {
		t.Errorf("they are sorted as %+v", unsent)
	}
}

func TestAnAbsentPageHidesNoLaterHoleOfAPhoneThatWasOnceRestored(t *testing.T) {
	h := historytest.New(t, "ann")
	h.Stamp(5)
	h.Hold(h.Seal(h.Stamp(1), run.Whole))
	second := h.Site.Write(0, "after a restart")
	h.Site.Change(roster.Change{Clone: &roster.Clone{Phone: second.ID.Phone, Boot: second.ID.Boot}})
	second.ID.Boot, second.ID.Counter = second.ID.Boot+1, 2
	hold(h, second)
	if author, _ := h.Roster.Member(second.ID.Phone); !author.Copied || len(h.Skipped()) != 1 {
		t.Errorf("it lists %v of %+v", h.Skipped(), author)
	}
}

func TestABackupsLastWritesMayBeInAnAbsentPageThoughItsPhoneWorkedOn(t *testing.T) {
	h := historytest.New(t, "ann", "bea")
	backedUp := h.Stamp(5)[4].ID
	for n := range uint64(2) { // it works on, and is then restored
		e := h.Site.Write(0, "after a start")
		e.ID.Boot, e.ID.Counter, e.After = backedUp.Boot+1+n, 1, backedUp
		hold(h, e)
	}
	h.Site.Change(roster.Change{Clone: &roster.Clone{Phone: backedUp.Phone, Boot: backedUp.Boot + 2}})
	hold(h, h.Site.Write(1, "later"))
	for _, skipped := range h.Skipped() {
		if skipped.IDs.Has(backedUp) {
			t.Errorf("it lists %v", skipped)
		}
	}
}

func TestAnAbsentPageHidesNoLaterHoleOfAPhoneThatHasBeenQuietSince(t *testing.T) {
	h := historytest.New(t, "ann")
	page := h.Stamp(5)
	last := page[4].ID
	h.Site.OpenTerm()
	h.Site.Change(roster.Change{Bounds: &roster.Bounds{Phones: []roster.Bound{{Term: h.Roster.Highest(), Last: last}}}})
	h.Extend(event.Spans{page[4].Position.Span()}.FromStart())
	h.Site.Write(0, "never stamped")
	hold(h, h.Site.Write(0, "copied in time"))
	second := h.Site.Write(0, "after a restart")
	second.ID.Boot, second.ID.Counter = second.ID.Boot+1, 2
	hold(h, second)
	if awaited := h.Unsent().Awaited; awaited.Len() != 2 || awaited.Has(last) {
		t.Errorf("with its last write in the page, and two skipped since, it lists %v", awaited)
	}
}

func TestARebuildCountsOnlyTheHolesThatNoComingPageCanFill(t *testing.T) {
	h := historytest.New(t, "ann", "bea")
	h.Stamp(5)
	hold(h, h.Site.Write(0, "after the page"))
	skipped := h.Site.Write(0, "never stamped")
	hold(h, h.Site.Write(0, "copied in time"))
	if got := h.KnownUnsentSoFar(0).Skipped; len(got) != 1 || !got[0].IDs.Has(skipped.ID) {
		t.Errorf("with an earlier page to come, it counts %v", got)
	}
	h.Site.Stamp(skipped)
	hold(h, h.Site.Write(0, "later"))
	if got := h.KnownUnsentSoFar(time.Minute).Skipped; len(got) > 0 {
		t.Errorf("with a later page to come, it counts %v", got)
	}
}

func TestARebuildCountsAHoleThatIsOlderThanAComingPage(t *testing.T) {
	h := historytest.New(t, "ann", "bea")
	hold(h, h.Site.Write(0, "saved"))
	h.Site.Write(0, "never stamped")
	hold(h, h.Site.Write(0, "copied in time"))
	hold(h, h.Site.Write(1, "saved"))
	for _, change := range new(history.HoleKeeper).Changes(h.History, 0, true) {
		h.Site.Change(change)
	}
	h.Site.Stamp(h.Site.Write(1, "yet to come"))
	hold(h, h.Site.Write(1, "later"))
	if got := h.KnownUnsentSoFar(0).Skipped; len(got) != 1 {
		t.Errorf("it counts %v", got)
	}
}
