package planner

import (
	"slices"
	"testing"

	"lifeboat/internal/event"
	"lifeboat/internal/run"
	"lifeboat/internal/stock"
)

func TestAPagesLaterSlicesComeTogetherAndSlowPhonesLast(t *testing.T) {
	const fast, slow = 120, 5
	var holders []*Holder
	for i := range fast + slow {
		holders = append(holders, holding(1, 8, run.Index|run.Sliced|run.Paged))
		if i < slow {
			holders[i].Slowness = 10
		}
	}
	p := New(&shelf{Holdings: stock.Holdings{}.With(positions(1, 8)[0], run.Index)})
	p.Survey(positions(1, 8), holders)
	asked := map[*Holder]bool{}
	var rounds []int
	for p.Busy() && len(rounds) < len(holders) {
		var pieces []Piece
		for piece, ok := p.Next(true, lastSender{}); ok; piece, ok = p.Next(true, lastSender{}) {
			pieces = append(pieces, piece)
		}
		done := len(asked)
		for _, piece := range pieces {
			if asked[piece.Holder] || piece.Holder.Slow() && done < fast {
				t.Fatalf("round %d asks a phone again, or a slow one too soon", len(rounds))
			}
			asked[piece.Holder] = true
			p.Done(piece, Delivered)
		}
		rounds = append(rounds, len(pieces))
	}
	if len(asked) != len(holders) || len(rounds) > 20 || !slices.Equal(rounds[:3], []int{1, 1, 1}) {
		t.Errorf("%d phones were asked, in rounds of %v", len(asked), rounds)
	}
}

func TestTheAuthorsOfWhatIsMissingAreAskedFirst(t *testing.T) {
	var holders []*Holder
	for i := range 5 {
		holders = append(holders, holding(1, 8, run.Index|run.Sliced|run.Paged))
		holders[i].Number = event.PhoneID(i)
	}
	holders[4].Slowness = 10
	p := New(&shelf{Holdings: stock.Holdings{}.With(positions(1, 8)[0], run.Index), missingBy: map[event.PhoneID]int{1: 2, 3: 7, 4: 9}})
	p.Survey(positions(1, 8), holders)
	var asked []event.PhoneID
	for piece, ok := p.Next(true, lastSender{}); ok; piece, ok = p.Next(true, lastSender{}) {
		asked = append(asked, piece.Holder.Number)
		p.Done(piece, Delivered)
	}
	if len(asked) != 5 || asked[0] != 3 || asked[1] != 1 || asked[4] != 4 {
		t.Errorf("the phones were asked in the order %v", asked)
	}
}
