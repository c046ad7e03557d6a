package share

import (
	"iter"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// Any K+1 right symbols are linearly dependent, bytes and all. A wrong one is in no such relation, unless its error is a
// sum of other errors. So elimination over whole symbols tells the right ones, wherever they are. That needs one right
// symbol more than decodes, and fewer wrong ones than a symbol has bytes. Where they may be more, see cuts.go and columns.go.

// mostDoubted bounds the doubted symbols that are looked at, since the work grows with the square of their number.
const mostDoubted = 4 * K

// locate decodes a block from those of its symbols that others bear out.
func (g Gathering) locate() (run.Run, error) {
	symbols, of := g.candidates(mostDoubted)
	r, err := g.locateAmong(symbols, of)
	for _, search := range []iter.Seq[[]symbol]{siftings(symbols, of.Width), g.cuts(symbols, of.Width), g.narrowings(symbols, of.Width)} {
		if err == nil {
			break
		}
		for fewer := range search {
			if r, err = g.locateAmong(fewer, of); err == nil {
				break
			}
		}
	}
	return r, err
}

func (g Gathering) locateAmong(symbols []symbol, of Share) (run.Run, error) {
	for len(symbols) > K {
		related := relatedAmong(symbols, of.Width)
		right := slices.DeleteFunc(slices.Clone(symbols), func(s symbol) bool { return !related[s.name] })
		if r, err := decodeSymbols(of.Block, of.Width, right); err == nil {
			return r, nil
		}
		// Some errors may have cancelled out. Damage tends to run on, so the next round has only the start of each share.
		starts := g.startsOf(symbols, related)
		if len(starts) == len(symbols) {
			break
		}
		symbols = starts
	}
	return run.Run{}, ErrTooFew
}

// candidates is the proved symbols, and the first of each doubted share that is as wide as they, up to so many of
// those in all. It gives one of the shares too.
func (g Gathering) candidates(most int) (symbols []symbol, of Share) {
	if len(g.Doubted) == 0 {
		return nil, of
	}
	of = slices.Concat(g.Proved, g.Doubted)[0].Share
	length := Half
	for g.symbols(g.Doubted, length)-g.symbols(nil, 0) > most {
		length--
	}
	symbols = symbolsIn(g.Proved)
	for _, s := range symbolsIn(g.Doubted) {
		if s.number >= countOf(g.Proved, s.phone) && s.number < length {
			symbols = append(symbols, s)
		}
	}
	return slices.DeleteFunc(symbols, func(s symbol) bool { return len(s.data) != of.Width }), of
}

// startsOf leaves out each doubted symbol that is not related to others, and all that follow it in its share.
func (g Gathering) startsOf(symbols []symbol, related map[name]bool) (starts []symbol) {
	ended := map[event.PhoneID]bool{}
	for _, s := range symbols {
		if !related[s.name] && s.number >= countOf(g.Proved, s.phone) {
			ended[s.phone] = true
		}
		if !ended[s.phone] {
			starts = append(starts, s)
		}
	}
	return starts
}

// relatedAmong finds the symbols that take part in some linear relation. Each row ends with what it is a sum of.
func relatedAmong(symbols []symbol, width int) map[name]bool {
	columns := K + padded(width)
	system := newEquations(columns)
	related := map[name]bool{}
	for i, s := range symbols {
		row := s.row(columns + padded(len(symbols)))
		row[columns+i] = 1
		if system.add(row) {
			continue
		}
		for j, factor := range row[columns:][:len(symbols)] {
			if factor != 0 {
				related[symbols[j].name] = true
			}
		}
	}
	return related
}
