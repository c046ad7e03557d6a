package charts

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

func longStay(entries int) (history []event.Entry) {
	for n := range uint32(entries) {
		history = append(history, event.Entry{Position: event.Position{Term: 1<<32 | 14, Seq: 10 * (n + 1)}})
	}
	return history
}

// moveAhead lists an entry before an earlier one.
func moveAhead(history []event.Entry, from, to int) []event.Entry {
	late := history[from]
	late.Moved = new(history[to].Listed())
	return slices.Insert(slices.Delete(history, from, from+1), to, late)
}

func TestOneLateEntryAddsOnlyItsOwnStretchToAnAnswersOrder(t *testing.T) {
	history := moveAhead(longStay(5000), 4000, 3997)
	if order := orderOf(history, slices.Repeat([]bool{true}, len(history))); len(order) != 4 {
		t.Errorf("the order has %d positions", len(order))
	}
}

func TestAnOrderCoversWhatAWrongNoteWouldMove(t *testing.T) {
	history := longStay(100)
	history[60].NoteOvertaken(history[55].Listed())
	if order := orderOf(history, slices.Repeat([]bool{true}, len(history))); len(order) != 6 || order[0] != history[55].Position {
		t.Errorf("the order is %v", order)
	}
}

// A phone puts the entries that are listed in the given order, in the places that they take between them.
func TestAPhoneGetsTheServersOrderFromItsDisorderedStretches(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		history := longStay(40)
		for range dice.IntN(5) {
			from := 1 + dice.IntN(len(history)-1)
			history = moveAhead(history, from, max(from-1-dice.IntN(8), 0))
		}
		order := orderOf(history, slices.Repeat([]bool{true}, len(history)))
		rank := func(e event.Entry) int { return slices.Index(order, e.Position) }
		onPhone := slices.SortedFunc(slices.Values(history), byPosition)
		listed := slices.DeleteFunc(slices.Clone(onPhone), func(e event.Entry) bool { return rank(e) < 0 })
		slices.SortFunc(listed, func(a, b event.Entry) int { return rank(a) - rank(b) })
		for i := range onPhone {
			if rank(onPhone[i]) >= 0 {
				onPhone[i], listed = listed[0], listed[1:]
			}
		}
		if !slices.EqualFunc(onPhone, history, func(a, b event.Entry) bool { return a.Position == b.Position }) {
			t.Fatalf("the order %v is not enough", order)
		}
	}
}
