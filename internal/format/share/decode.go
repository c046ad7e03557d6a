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
	wrapped, solved := solve(shares, first.Width)
	if !solved {
		return run.Run{}, ErrTooFew
	}
	data, err := unwrap(wrapped)
	if err != nil {
		return run.Run{}, err
	}
	var r run.Run
	if pack.Decode(data, &r) != nil || BlockOf(&r.Seal, first.Block.Layer) != first.Block {
		return run.Run{}, ErrSpoiled
	}
	return r, nil
}

// solve finds the K pieces by Gaussian elimination, and reports whether the symbols determine them.
func solve(shares []Held, width int) (pieces []byte, solved bool) {
	system := equations{stride: K + padded(width)}
	for _, h := range shares {
		for number := 0; number < h.Share.Count() && system.rank < K; number++ {
			row := make([]byte, system.stride)
			coefficients(row, h.Phone, number)
			copy(row[K:], h.Share.Symbol(number))
			system.add(row)
		}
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
	stride int
	pivots [K][]byte // the row whose first coefficient that is not zero is a one in this column, if there is one yet
	rank   int
}

// add reduces a row by those before it, and keeps it if it says anything new.
func (e *equations) add(row []byte) {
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
			return
		}
		field.GalMulSliceXor(factor, pivot[from:], row[from:])
	}
}

// substitute works back from the last row of a full system, which leaves piece i in the place of row i's symbol.
func (e *equations) substitute() {
	for column, row := range slices.Backward(e.pivots[:]) {
		for later := column + 1; later < K; later++ {
			field.GalMulSliceXor(row[later], e.pivots[later][K:], row[K:])
		}
	}
}
