package share

import (
	"errors"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// maxGuesses bounds the decodes that are spent on finding which doubted shares are right. It allows for every choice
// among six of them, and for any one wrong share among 63.
const maxGuesses = 64

// A Gathering is the shares of one block, sorted by whether their proofs hold.
//
// A share that fails its proof may still have right symbols. Its checksums say which. Where it has none, or they are
// wrong too, the right ones are searched for: a block decodes only from those.
type Gathering struct {
	Proved  []Held
	Doubted []Held
}

// With is the gathering and one more valid share. A phone and its clones have the same symbols, so only the longest of
// theirs is kept. The receiver is left as it was, so another goroutine may be decoding it.
func (g Gathering) With(h Held, proved bool) Gathering {
	if proved {
		g.Proved = withLongest(g.Proved, h)
	} else {
		g.Doubted = withLongest(g.Doubted, h)
	}
	return g
}

func withLongest(shares []Held, h Held) []Held {
	if countOf(shares, h.Phone) >= h.Share.Count() {
		return shares
	}
	others := slices.DeleteFunc(slices.Clone(shares), func(other Held) bool { return other.Phone == h.Phone })
	return append(others, h)
}

func countOf(shares []Held, phone event.PhoneID) int {
	for _, h := range shares {
		if h.Phone == phone {
			return h.Share.Count()
		}
	}
	return 0
}

// Decode returns the block from the proved shares, or else with the help of doubted ones. It gives ErrTooFew if no
// choice of those helps. The caller must still verify the run's seal.
func (g Gathering) Decode() (run.Run, error) {
	if g.symbols(nil, 0) >= K {
		if r, err := Decode(g.Proved); !errors.Is(err, ErrTooFew) {
			return r, err
		}
	}
	if r, err := g.decodeUndamaged(); err == nil {
		return r, nil
	}
	if r, err := g.guess(); err == nil {
		return r, nil
	}
	return g.locate()
}

// guess tries all the doubted shares, then all but each one, then all but each two, and so on.
// Any guesses that are left go to guessOneWrong.
func (g Gathering) guess() (run.Run, error) {
	type choice struct {
		doubted []Held
		settled int // the first so many are never left out, since an earlier choice did that
	}
	var queue []choice
	guesses := 0
	consider := func(c choice) {
		if guesses < maxGuesses && len(c.doubted) > 0 && g.symbols(c.doubted, Half) >= K {
			queue = append(queue, c)
			guesses++
		}
	}
	consider(choice{doubted: g.Doubted})
	for len(queue) > 0 {
		c := queue[0]
		queue = queue[1:]
		if r, err := Decode(slices.Concat(g.Proved, g.shortest(c.doubted))); err == nil {
			return r, nil
		}
		for i := c.settled; i < len(c.doubted); i++ {
			consider(choice{doubted: slices.Concat(c.doubted[:i], c.doubted[i+1:]), settled: i})
		}
	}
	return g.guessOneWrong(maxGuesses - guesses)
}

// guessOneWrong takes as little as it can of each doubted share in turn, and the others whole. A share can be right
// throughout and still have no good proof, and the start of a wrong one may be all that such shares lack.
func (g Gathering) guessOneWrong(guesses int) (run.Run, error) {
	if len(g.Doubted) < 2 || g.symbols(g.Doubted, Half) < K {
		return run.Run{}, ErrTooFew
	}
	for i, wrong := range g.Doubted[:min(guesses, len(g.Doubted))] {
		trusting := Gathering{Proved: g.Proved}
		for _, other := range slices.Concat(g.Doubted[:i], g.Doubted[i+1:]) {
			trusting = trusting.With(other, true)
		}
		if r, err := Decode(slices.Concat(trusting.Proved, trusting.shortest([]Held{wrong}))); err == nil {
			return r, nil
		}
	}
	return run.Run{}, ErrTooFew
}

// shortest cuts doubted shares to the least length that is enough, since their first symbols are the likeliest to be right.
func (g Gathering) shortest(doubted []Held) []Held {
	length := 1
	for length < Half && g.symbols(doubted, length) < Enough {
		length++
	}
	cut := slices.Clone(doubted)
	for i := range cut {
		cut[i].Share.Proof = nil
		cut[i].Share = cut[i].Share.First(length)
	}
	return cut
}

// symbols counts the different symbols in the proved shares, and in some doubted ones up to a length.
func (g Gathering) symbols(doubted []Held, length int) (count int) {
	for _, h := range g.Proved {
		count += h.Share.Count()
	}
	for _, h := range doubted {
		count += max(0, min(length, h.Share.Count())-countOf(g.Proved, h.Phone))
	}
	return count
}
