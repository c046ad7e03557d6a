package exposure

import (
	"testing"

	"lifeboat/internal/core/history/historytest"
	"lifeboat/internal/core/sitetime"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

func TestWhatWouldBeLostIsCountedFromThePhonesCopies(t *testing.T) {
	h := historytest.New(t, "ann")
	term := h.Hold(h.Seal(h.Stamp(100), run.Whole)).Span.Term
	upTo := func(seq uint32) event.Spans { return event.Spans{{Term: term, From: 1, To: seq}} }
	x := Of(Facts{History: h.History, Clock: sitetime.NewClock(clock.Now{}, 0), Expected: 4, Phones: []Phone{
		{Name: "ann", Ward: "theatre", Whole: upTo(90)},
		{Name: "bob", Ward: "theatre", Whole: upTo(70)},
		{Name: "cai", Ward: "triage", Whole: upTo(40), Online: true},
	}})
	got := [...]int{x.Server, x.OnePhone, x.TwoPhones, x.Ward, x.Away, x.Uncounted}
	if want := [...]int{10, 30, 60, 60, 60, 1}; got != want || x.WorstWard != "theatre" {
		t.Errorf("got %v in %q, want %v in the theatre", got, x.WorstWard, want)
	}
}

func TestAWardIsOneHoweverItsNameWasTyped(t *testing.T) {
	h := historytest.New(t, "ann")
	all := event.Spans{h.Hold(h.Seal(h.Stamp(100), run.Whole)).Span}
	x := Of(Facts{History: h.History, Clock: sitetime.NewClock(clock.Now{}, 0), Phones: []Phone{
		{Ward: "Ward 1", Whole: all}, {Ward: "ward 1", Whole: all}, {Ward: "1", Whole: all}, {Ward: "theatre"},
	}})
	if x.Ward != 100 || x.WorstWard != "Ward 1" {
		t.Errorf("%d would be lost with %q, want all 100 with Ward 1", x.Ward, x.WorstWard)
	}
}
