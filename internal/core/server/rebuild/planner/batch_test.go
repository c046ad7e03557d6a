package planner

import (
	"testing"

	"lifeboat/internal/format/share"
)

func TestThinSharesOfManyPagesComeInOneRequestAndNoSymbolTwice(t *testing.T) {
	const each = 3
	lib := &fakeLibrary{taken: map[taking]int{}}
	p := New(lib)
	holders := crowdOf(200, func(int) *Holder { return coded(1, 20, each) })
	p.Survey(positions(1, 20), holders)
	requests, symbols := 0, 0
	for p.Busy() {
		var coming []Piece
		for first, ok := p.Next(true, lastSender{}); ok; first, ok = p.Next(true, lastSender{}) {
			requests++
			coming = append(coming, p.Batch(first, true, func(Piece) bool { return true })...)
		}
		if len(coming) == 0 {
			t.Fatal("pages are wanted, and nothing is asked for")
		}
		for _, piece := range coming {
			symbols += piece.Count
			lib.take(piece)
			p.Done(piece, Delivered)
		}
	}
	const pages, layers = 3, len(share.Layers)
	if phones := (share.K + each - 1) / each; requests != layers*phones || symbols != pages*layers*share.K {
		t.Errorf("%d requests brought %d symbols", requests, symbols)
	}
	for _, h := range holders {
		if h.active != 0 {
			t.Fatalf("a phone is left with %d requests", h.active)
		}
	}
}
