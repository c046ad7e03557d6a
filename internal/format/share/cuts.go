package share

import (
	"iter"
	"slices"
)

// A small block's symbols have few bytes, so only a few wrong ones can be told from the right. The doubted shares are then
// cut short, at lengths so close together that one choice leaves few enough wrong symbols, wherever each share goes wrong.

// mostCuts bounds the choices, which grow as a power of the number of shares. Each takes a few milliseconds.
const mostCuts = 400

// cuts yields the proved symbols with a start of each doubted share, as many in all as can be told apart. It yields
// nothing if that is all of them, or if the choices are too many.
func (g Gathering) cuts(symbols []symbol, width int) iter.Seq[[]symbol] {
	var proved []symbol
	var doubted [][]symbol
	for _, s := range symbols {
		switch last := len(doubted) - 1; {
		case s.number < countOf(g.Proved, s.phone):
			proved = append(proved, s)
		case last >= 0 && doubted[last][0].phone == s.phone:
			doubted[last] = append(doubted[last], s)
		default:
			doubted = append(doubted, []symbol{s})
		}
	}
	return func(yield func([]symbol) bool) {
		if len(doubted) < 2 || len(proved) > K || len(symbols) <= K+width {
			return
		}
		step := (width-1)/(len(doubted)-1) + 1
		for _, lengths := range choices(doubted, step, K+1-len(proved), K+width-len(proved)) {
			cut := slices.Clone(proved)
			for i, length := range lengths {
				cut = append(cut, doubted[i][:length]...)
			}
			if !yield(cut) {
				return
			}
		}
	}
}

// choices lists the lengths for some shares that add up to between two bounds. All go in steps but the last, which takes
// what is left. It is nil if there are over mostCuts.
func choices(shares [][]symbol, step, least, most int) (all [][]int) {
	first := len(shares[0])
	if len(shares) == 1 {
		if length := min(first, most); length >= max(least, 0) {
			return [][]int{{length}}
		}
		return nil
	}
	later := 0
	for _, share := range shares[1:] {
		later += len(share)
	}
	for n := 0; n < first+step; n += step {
		length := min(n, first, most)
		if length+later >= least {
			rest := choices(shares[1:], step, least-length, most-length)
			if len(rest) == 0 || len(all)+len(rest) > mostCuts {
				return nil
			}
			for _, lengths := range rest {
				all = append(all, append([]int{length}, lengths...))
			}
		}
		if length == most {
			break
		}
	}
	return all
}
