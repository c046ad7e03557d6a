package share

import (
	"errors"
	"slices"

	"github.com/klauspost/reedsolomon"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// ErrTooFew is returned when symbols are too few to decode, or some of them say only what others do.
var ErrTooFew = errors.New("more symbols are needed")

// A Held is a share with the phone that it was made for.
type Held struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Share Share
}

// Decode returns the layer of a run from valid shares of one block. The caller must still verify the run's seal.
func Decode(shares []Held) (run.Run, error) {
	if len(shares) == 0 {
		return run.Run{}, ErrTooFew
	}
	first := &shares[0].Share
	if slices.ContainsFunc(shares, func(h Held) bool { return h.Share.Width != first.Width }) {
		return run.Run{}, ErrSpoiled
	}
	return decodeSymbols(first.Block, first.Width, symbolsIn(shares))
}

// A name tells one symbol of a block from the others.
type name struct {
	phone  event.PhoneID
	number int
}

type symbol struct {
	name
	data []byte
}

func symbolsIn(shares []Held) (symbols []symbol) {
	for _, h := range shares {
		for number := range h.Share.Count() {
			symbols = append(symbols, symbol{name{h.Phone, number}, h.Share.Symbol(number)})
		}
	}
	return symbols
}

// row is the symbol's K coefficients and then its bytes, padded to a length.
func (s symbol) row(length int) []byte {
	row := make([]byte, length)
	coefficients(row, s.phone, s.number)
	copy(row[K:], s.data)
	return row
}

func decodeSymbols(block Block, width int, symbols []symbol) (run.Run, error) {
	wrapped, solved := solve(symbols, width)
	if !solved {
		return run.Run{}, ErrTooFew
	}
	data, err := unwrap(wrapped)
	if err != nil {
		return run.Run{}, err
	}
	var r run.Run
	if pack.Decode(data, &r) != nil || BlockOf(&r.Seal, block.Layer) != block {
		return run.Run{}, ErrSpoiled
	}
	return r, nil
}

// solve finds the K pieces by Gaussian elimination, and reports whether the symbols determine them.
func solve(symbols []symbol, width int) (pieces []byte, solved bool) {
	system := newEquations(K)
	for i := 0; i < len(symbols) && system.rank < K; i++ {
		system.add(symbols[i].row(K + padded(width)))
	}
	if system.rank < K {
		return nil, false
	}
	system.substitute()
	pieces = make([]byte, 0, K*width)
	for _, row := range system.pivots {
		pieces = append(pieces, row[K:][:width]...)
	}
	return pieces, true
}

// equations is a linear system in echelon form. A row is K coefficients and then a symbol.
type equations struct {
	pivots [][]byte // the row whose first byte that is not zero is a one in this column, if there is one yet
	rank   int
}

// newEquations makes a system that eliminates in the first so many columns.
func newEquations(columns int) equations { return equations{pivots: make([][]byte, columns)} }

// add reduces a row by those before it. It keeps the row if that says anything new, and reports whether it did.
func (e *equations) add(row []byte) bool {
	for column, pivot := range e.pivots {
		factor := row[column]
		if factor == 0 {
			continue
		}
		from := column / vector * vector // both rows are zero before the column
		if pivot == nil {
			field.GalMulSlice(reedsolomon.Inv(factor), row[from:], row[from:])
			e.pivots[column] = row
			e.rank++
			return true
		}
		field.GalMulSliceXor(factor, pivot[from:], row[from:])
	}
	return false
}

// substitute works back from the last row of a full system, which leaves piece i in the place of row i's symbol.
func (e *equations) substitute() {
	for column, row := range slices.Backward(e.pivots) {
		for later := column + 1; later < K; later++ {
			field.GalMulSliceXor(row[later], e.pivots[later][K:], row[K:])
		}
	}
}
