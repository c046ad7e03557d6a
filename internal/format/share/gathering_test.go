package share

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/model/pack"
)

// spoil makes one of a share's symbols wrong.
func spoil(h *Held, number int) { h.Share.Symbol(number)[0] ^= 1 }

// oldSharesOf is sharesOf with no checksums, so that the right symbols must be searched for.
func oldSharesOf(c *Coder, firstPhone int, counts ...int) []Held {
	held := sharesOf(c, firstPhone, counts...)
	for _, h := range held {
		h.Share.Proof.Checksums = nil
	}
	return held
}

func TestAnyRightSharesAmongSixDoubtedOnesAreFound(t *testing.T) {
	coder := NewCoder(pageOf(1, 2000), Rest)
	for wrong := range 1 << 6 {
		g := Gathering{Proved: sharesOf(coder, 10, Half), Doubted: oldSharesOf(coder, 1, 43, 43, 43, 43, 43, 43)}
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
	g := Gathering{Doubted: oldSharesOf(coder, 1, Half, Half, Half)}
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
		g := Gathering{Doubted: oldSharesOf(coder, 1, counts...)}
		spoil(&g.Doubted[wrong], Enough-Half-104)
		if _, err := g.Decode(); err != nil {
			t.Errorf("with share %d wrong: %v", wrong, err)
		}
	}
}

// spoiledFrom gives whole shares of a block, each of which has one wrong bit in every symbol from some number on.
func spoiledFrom(coder *Coder, dice *rand.Rand, starts ...int) (g Gathering) {
	for i, start := range starts {
		h := oldSharesOf(coder, 1+i, Half)[0]
		for number := start; number < Half; number++ {
			h.Share.Symbol(number)[dice.IntN(coder.Width())] ^= 1 << dice.IntN(8)
		}
		g.Doubted = append(g.Doubted, h)
	}
	return g
}

func TestUnequalStartsOfSeveralSharesAreFound(t *testing.T) {
	coder := NewCoder(pageOf(1, 400_000), Rest)
	dice := rand.New(rand.NewPCG(1, 2))
	for _, starts := range [][]int{{120, 100, 40}, {10, 125, 125}, {5, 110, 15, 60, 20, 25, 25}} {
		if _, err := spoiledFrom(coder, dice, starts...).Decode(); err != nil {
			t.Errorf("with the first %v right: %v", starts, err)
		}
	}
	if _, err := spoiledFrom(coder, dice, 120, 100, 30).Decode(); !errors.Is(err, ErrTooFew) {
		t.Errorf("with too few right: %v", err)
	}
}

func TestOneWrongByteCostsAShareOneSymbol(t *testing.T) {
	g := Gathering{Doubted: oldSharesOf(NewCoder(pageOf(1, 2000), Rest), 1, 90, 90, 90)}
	for i := range g.Doubted {
		g.Doubted[i].Share.Symbol(20 * i)[i] ^= 0x55
	}
	if _, err := g.Decode(); err != nil {
		t.Error(err)
	}
}

func TestUnequalStartsAreFoundInASmallBlock(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		bytes  int
		starts []int
	}{{5000, []int{120, 100, 40}}, {5000, []int{10, 125, 125}}, {5000, []int{128, 1, 128}}, {20_000, []int{110, 15, 95, 40}}} {
		coder := NewCoder(pageOf(1, c.bytes), Rest)
		g := spoiledFrom(coder, dice, c.starts...)
		if _, err := g.Decode(); err != nil {
			t.Errorf("in %d bytes, with the first %v right: %v", c.bytes, c.starts, err)
		}
		for i, h := range g.Doubted { // and with every byte of the others wrong
			for j := c.starts[i] * coder.Width(); j < len(h.Share.Symbols); j++ {
				h.Share.Symbols[j] = byte(dice.Uint32())
			}
		}
		if _, err := g.Decode(); err != nil {
			t.Errorf("in %d bytes, with noise after the first %v: %v", c.bytes, c.starts, err)
		}
	}
}

func TestUnequalStartsOfManySharesAreFoundInASmallBlock(t *testing.T) {
	_, err := spoiledFrom(NewCoder(pageOf(1, 5000), Rest), rand.New(rand.NewPCG(1, 2)), 5, 110, 15, 60, 20, 25, 25).Decode()
	if err != nil {
		t.Errorf("260 symbols are right, and decoding gives: %v", err)
	}
}

func TestUnequalStartsOfManySharesAreFoundBeforeNoiseInASmallBlock(t *testing.T) {
	coder, dice := NewCoder(pageOf(1, 5000), Rest), rand.New(rand.NewPCG(1, 2))
	var g Gathering
	for i, start := range []int{5, 110, 15, 60, 20, 25, 25} {
		h := sharesOf(coder, 1+i, Half)[0]
		for j := start * coder.Width(); j < len(h.Share.Symbols); j++ {
			h.Share.Symbols[j] = byte(dice.Uint32())
		}
		g.Doubted = append(g.Doubted, h)
	}
	if _, err := g.Decode(); err != nil {
		t.Errorf("260 symbols are right, and decoding gives: %v", err)
	}
}

// Only trying every choice of starts could find the right symbols.
func TestManyDamagedSharesWithNoChecksumsGiveNoPageUntilSoundOnesCome(t *testing.T) {
	coder, dice := NewCoder(pageOf(1, 5000), Rest), rand.New(rand.NewPCG(1, 2))
	var g Gathering
	for i, start := range []int{5, 110, 15, 60, 20, 25, 25} {
		h := sharesOf(coder, 1+i, Half)[0]
		h.Share = Share{Block: h.Share.Block, Width: h.Share.Width, Symbols: h.Share.Symbols}
		for j := start * coder.Width(); j < len(h.Share.Symbols); j++ {
			h.Share.Symbols[j] = byte(dice.Uint32())
		}
		g.Doubted = append(g.Doubted, h)
	}
	if _, err := g.Decode(); err == nil {
		t.Error("they have decoded")
	}
	for i := range 3 {
		g.Proved = append(g.Proved, sharesOf(coder, 8+i, Half)[0])
	}
	if _, err := g.Decode(); err != nil {
		t.Errorf("with sound shares too, decoding gives: %v", err)
	}
}

func TestAnyEnoughUndamagedSymbolsDecode(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for draw := range 40 {
		coder := NewCoder(pageOf(1, 1<<(8+dice.IntN(8))), Rest)
		var g Gathering
		for phone := range 5 + dice.IntN(25) {
			h := sharesOf(coder, 1+phone, Half)[0]
			h.Share = h.Share.First(Quarter + dice.IntN(Quarter))
			g.Doubted = append(g.Doubted, h)
		}
		symbols := symbolsIn(g.Doubted)
		for _, i := range dice.Perm(len(symbols))[Enough:] {
			wrong := symbols[i].data
			if draw%2 == 0 { // all in the same byte
				wrong = wrong[:1]
			}
			for j := range wrong {
				wrong[j] ^= byte(1 + dice.IntN(255))
			}
		}
		if _, err := g.Decode(); err != nil {
			t.Errorf("draw %d, with %d symbols of %d bytes: %v", draw, len(symbols), coder.Width(), err)
		}
	}
}

func TestAShareThatWasStoredWithNoChecksumsStillOpens(t *testing.T) {
	h := sharesOf(NewCoder(pageOf(1, 2000), Rest), 1, Quarter)[0]
	s := h.Share
	var read Share
	stored := []any{s.Block, s.Width, s.Symbols, []any{s.Proof.By, s.Proof.Dropped, s.Proof.Signature}}
	if err := pack.Decode(pack.Encode(stored), &read); err != nil {
		t.Fatal(err)
	}
	cut := read.First(10)
	if !bytes.Equal(cut.message(h.Phone), s.message(h.Phone)) || cut.Proof.Signature != s.Proof.Signature {
		t.Error("its proof no longer holds")
	}
}

func TestFlippedBitsInTheSameColumnsAreFound(t *testing.T) {
	coder := NewCoder(pageOf(1, 79_000), Rest)
	for seed := range uint64(16) {
		dice := rand.New(rand.NewPCG(seed, 2))
		g := Gathering{Doubted: oldSharesOf(coder, 1, Half, Half, Half)}
		for _, h := range g.Doubted {
			for range 20 {
				h.Share.Symbols[dice.IntN(len(h.Share.Symbols))] ^= 1 << dice.IntN(8)
			}
		}
		if _, err := g.Decode(); err != nil {
			t.Errorf("with seed %d: %v", seed, err)
		}
	}
}
