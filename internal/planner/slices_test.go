package planner

import (
	"slices"
	"testing"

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
