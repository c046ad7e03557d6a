package exposure

import (
	"encoding/json"
	"regexp"
	"slices"
	"testing"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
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

func TestARaidIsCountedByShiftAndByHub(t *testing.T) {
	h := historytest.New(t, "ann")
	term := h.Hold(h.Seal(h.Stamp(100), run.Whole)).Span.Term
	upTo := func(seq uint32) event.Spans { return event.Spans{{Term: term, From: 1, To: seq}} }
	onShift := shareplan.Keeper{Present: true}
	x := Of(Facts{History: h.History, Clock: sitetime.NewClock(clock.Now{}, 0), Phones: []Phone{
		{Whole: upTo(100), Keeper: onShift, Hub: true}, {Whole: upTo(100), Keeper: onShift, Hub: true},
		{Whole: upTo(95), Keeper: onShift}, {Whole: upTo(60)},
	}})
	if got, want := [...]int{x.WithHubs, x.Shift, *x.NewestCanLose}, [...]int{5, 40, 1}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNothingIsClaimedOfRecordsThatTheSiteDoesNotHave(t *testing.T) {
	h := historytest.New(t, "ann")
	facts := Facts{History: h.History, Clock: sitetime.NewClock(clock.Now{}, 0), Phones: make([]Phone, 3)}
	claims := func() []string {
		said, err := json.Marshal(Of(facts))
		storetest.Must(t, err)
		return regexp.MustCompile(`\w*can_lose":\w+`).FindAllString(string(said), -1)
	}
	if got := claims(); len(got) > 0 {
		t.Errorf("with no record, it says %q", got)
	}
	all := event.Spans{h.Hold(h.Seal(h.Stamp(10), run.Whole)).Span}
	facts.Phones = []Phone{{Whole: all}, {Whole: all}, {Whole: all}}
	if got := claims(); !slices.Equal(got, []string{`newest_can_lose":2`}) {
		t.Errorf("with no shares and no picture, it says %q", got)
	}
}
