package share

import (
	"errors"
	"testing"
)

// spoil makes one of a share's symbols wrong.
func spoil(h *Held, number int) { h.Share.Symbol(number)[0] ^= 1 }

func TestAnyRightSharesAmongSixDoubtedOnesAreFound(t *testing.T) {
	coder := NewCoder(pageOf(1, 2000), Rest)
	for wrong := range 1 << 6 {
		g := Gathering{Proved: sharesOf(coder, 10, Half), Doubted: sharesOf(coder, 1, 43, 43, 43, 43, 43, 43)}
		right := 0
		for i := range g.Doubted {
			if wrong>>i&1 == 1 {
				spoil(&g.Doubted[i], 0)
			} else {
				right++
			}
		}
		if _, err := g.Decode(); right >= 3 && err != nil || right < 3 && !errors.Is(err, ErrTooFew) {
			t.Errorf("with shares %06b wrong: %v", wrong, err)
		}
	}
}

func TestTheSymbolsBeforeAWrongOneAreUsed(t *testing.T) {
	coder := NewCoder(pageOf(1, 2000), Rest)
	g := Gathering{Doubted: sharesOf(coder, 1, Half, Half, Half)}
	for i := range g.Doubted {
		spoil(&g.Doubted[i], Enough/3)
	}
	if _, err := g.Decode(); err != nil {
		t.Error(err)
	}
}

func TestTheStartOfAWrongShareCompletesRightOnesWithNoProofs(t *testing.T) {
	coder := NewCoder(pageOf(1, 2000), Rest)
	for wrong := range 3 {
		counts := []int{104, 104, 104}
		counts[(wrong+1)%3] = Half
		g := Gathering{Doubted: sharesOf(coder, 1, counts...)}
		spoil(&g.Doubted[wrong], Enough-Half-104)
		if _, err := g.Decode(); err != nil {
			t.Errorf("with share %d wrong: %v", wrong, err)
		}
	}
}
