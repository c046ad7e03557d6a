package planner

import (
	"slices"
	"testing"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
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
	p := New(&fakeLibrary{Holdings: runstore.Holdings{}.With(positions(1, 8)[0], run.Index), shortage: &run.Shortage{}})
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
	if asked := askedForSlices(100); len(asked) != 5 || asked[0] != 3 || asked[1] != 1 || asked[4] != 4 {
		t.Errorf("for many entries, the phones were asked in the order %v", asked)
	}
	if asked := askedForSlices(1); len(asked) != 5 || asked[0] != 3 || asked[1] != 1 || asked[2] != 4 {
		t.Errorf("for a handful, the phones were asked in the order %v", asked)
	}
}

// askedForSlices has five phones, of which three wrote what is missing. The one that wrote most is slow.
func askedForSlices(scale int) (asked []event.PhoneID) {
	var holders []*Holder
	for i := range 5 {
		holders = append(holders, holding(1, 8, run.Index|run.Sliced|run.Paged))
		holders[i].Number = event.PhoneID(i)
	}
	holders[4].Slowness = 10
	shortage := &run.Shortage{ByAuthor: map[event.PhoneID]int{1: 2 * scale, 3: 7 * scale, 4: 9 * scale}, Total: 18 * scale}
	p := New(&fakeLibrary{Holdings: runstore.Holdings{}.With(positions(1, 8)[0], run.Index), shortage: shortage})
	p.Survey(positions(1, 8), holders)
	for piece, ok := p.Next(true, lastSender{}); ok; piece, ok = p.Next(true, lastSender{}) {
		asked = append(asked, piece.Holder.Number)
		p.Done(piece, Delivered)
	}
	return asked
}

// slicing is a planner for one page that so many phones hold slices of, numbered from 0. The last few are slow.
func slicing(phones, slow int, shortage *run.Shortage) *Planner {
	var holders []*Holder
	for i := range phones {
		holders = append(holders, holding(1, 8, run.Index|run.Sliced|run.Paged))
		holders[i].Number = event.PhoneID(i)
		if i >= phones-slow {
			holders[i].Slowness = 10
		}
	}
	p := New(&fakeLibrary{Holdings: runstore.Holdings{}.With(positions(1, 8)[0], run.Index), shortage: shortage})
	p.Survey(positions(1, 8), holders)
	return p
}

// round asks for all that can be on its way at once, and has it delivered.
func round(p *Planner) (portions, cuts []event.PhoneID) {
	var pieces []Piece
	for piece, ok := p.Next(true, lastSender{}); ok; piece, ok = p.Next(true, lastSender{}) {
		pieces = append(pieces, piece)
	}
	for _, piece := range pieces {
		if piece.Portion {
			portions = append(portions, piece.Holder.Number)
		} else {
			cuts = append(cuts, piece.Holder.Number)
		}
		p.Done(piece, Delivered)
	}
	slices.Sort(portions)
	return portions, cuts
}

func TestPortionsComeAtOnceAndBeforeAnyPhoneCuts(t *testing.T) {
	p := slicing(8, 2, &run.Shortage{
		Portions: map[event.PhoneID]int{1: 5000, 2: 300, 4: 2, 6: 900, 7: 3},
		ByAuthor: map[event.PhoneID]int{2: 40, 6: 200},
		Total:    6205,
	})
	if portions, cuts := round(p); !slices.Equal(portions, []event.PhoneID{1, 2, 4, 7}) || len(cuts) > 0 {
		t.Errorf("the first round asks %v for portions, and %v to cut", portions, cuts)
	}
	if portions, cuts := round(p); len(portions) > 0 || !slices.Equal(cuts, []event.PhoneID{2}) {
		t.Errorf("the second round asks %v for portions, and %v to cut", portions, cuts)
	}
}

func TestASlowAuthorOfTheLastFewBodiesSparesAskingEveryoneElse(t *testing.T) {
	p := slicing(50, 1, &run.Shortage{ByAuthor: map[event.PhoneID]int{49: 3}, Total: 3})
	if _, cuts := round(p); !slices.Equal(cuts, []event.PhoneID{49}) {
		t.Errorf("%v were asked", cuts)
	}
}
