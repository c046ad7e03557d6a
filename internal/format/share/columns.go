package share

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
)

// Each byte of a symbol is coded apart from the others. Where wrong symbols are wrong in only a few bytes, some starts of
// the shares are soon found that are right in one column. That column then shows wrong symbols in every share, and what
// is left before those is a better place to look.

// mostMisses is how many draws in a row may show nothing. Each takes a few milliseconds in a small block, and ten times
// that in a usual one.
const mostMisses = 200

// siftings yields the symbols less more and more of the wrong ones, wherever those are. Two that are wrong in one and the
// same byte seem to bear each other out, and this tells them. It yields nothing unless some are plainly wrong, and
// enough seem right.
func siftings(symbols []symbol, width int) iter.Seq[[]symbol] {
	return func(yield func([]symbol) bool) {
		if len(symbols) <= K {
			return
		}
		if related := len(relatedAmong(symbols, width)); related <= K || related == len(symbols) {
			return
		}
		dice := rand.New(rand.NewPCG(1, 1))
		left := symbols
		drawn := slices.Clone(symbols) // a wrong one stays, since it is right in the other columns
		for misses := 0; misses < mostMisses; misses++ {
			dice.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
			wrong := wrongInAColumn(drawn, width)
			if fewer := slices.DeleteFunc(slices.Clone(left), func(s symbol) bool { return wrong[s.name] }); len(fewer) < len(left) {
				left = fewer
				misses = 0
				if len(left) <= K || !yield(left) {
					return
				}
			}
		}
	}
}

// narrowings yields ever shorter starts of the doubted shares, with the proved symbols. It yields nothing if there are few
// enough to be told apart as they are.
func (g Gathering) narrowings(symbols []symbol, width int) iter.Seq[[]symbol] {
	return func(yield func([]symbol) bool) {
		if len(symbols) <= K+width {
			return
		}
		dice := rand.New(rand.NewPCG(1, 1))
		for misses := 0; misses < mostMisses && len(symbols) > K; misses++ {
			wrong := wrongInAColumn(g.drawStarts(dice, symbols), width)
			unrefuted := map[name]bool{}
			for _, s := range symbols {
				unrefuted[s.name] = !wrong[s.name]
			}
			if starts := g.startsOf(symbols, unrefuted); len(starts) < len(symbols) {
				symbols = starts
				misses = 0
				if !yield(symbols) {
					return
				}
			}
		}
	}
}

// drawStarts puts last an end of each doubted share, of a random length. The ends are the likeliest to be wrong.
func (g Gathering) drawStarts(dice *rand.Rand, symbols []symbol) []symbol {
	depth := map[name]int{}
	pace, fromEnd := 0, 0
	for i, s := range slices.Backward(symbols) {
		if i == len(symbols)-1 || s.phone != symbols[i+1].phone {
			pace, fromEnd = 4+dice.IntN(12), 0
		}
		fromEnd++
		depth[s.name] = pace * fromEnd
		if s.number < countOf(g.Proved, s.phone) {
			depth[s.name] = math.MaxInt32
		}
	}
	return slices.SortedStableFunc(slices.Values(symbols), func(a, b symbol) int { return depth[b.name] - depth[a.name] })
}

// wrongInAColumn solves from the first symbols. A column is solved rightly if far more of the others agree with it than
// would by chance, and those that do not are wrong.
func wrongInAColumn(symbols []symbol, width int) map[name]bool {
	system := newEquations(K)
	residues := map[name][]byte{}
	agreed := make([]int, width)
	for _, s := range symbols {
		row := s.row(K + padded(width))
		if system.add(row) {
			continue
		}
		residues[s.name] = row[K:][:width]
		for column, off := range residues[s.name] {
			if off == 0 {
				agreed[column]++
			}
		}
	}
	beyondChance := min(3+len(residues)/4, 9+len(residues)/32)
	wrong := map[name]bool{}
	for symbol, row := range residues {
		for column, off := range row {
			wrong[symbol] = wrong[symbol] || off != 0 && agreed[column] >= beyondChance
		}
	}
	return wrong
}
