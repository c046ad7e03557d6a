package share

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/klauspost/reedsolomon"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// field does arithmetic in GF(256), a vector at a time.
var field reedsolomon.LowLevel

// vector is the bytes that the field's fastest instructions take at once. Rows are padded to it in memory.
const vector = 64

func padded(width int) int { return (width + vector - 1) / vector * vector }

const coefficientPrefix = "lifeboat 1 share coefficients\n"

// coefficients fills row with the K coefficients of one of a phone's symbols. They are the same for every block:
//
//	SHA-256(coefficientPrefix ‖ phone(4) ‖ number(2) ‖ i(1)), for i from 0 to 7, end to end
func coefficients(row []byte, phone event.PhoneID, number int) {
	seed := binary.BigEndian.AppendUint32([]byte(coefficientPrefix), uint32(phone))
	seed = binary.BigEndian.AppendUint16(seed, uint16(number))
	for i := range K / sha256.Size {
		sum := sha256.Sum256(append(seed, byte(i)))
		copy(row[i*sha256.Size:], sum[:])
	}
}

// A Coder makes the shares of one block. It is safe for concurrent use.
type Coder struct {
	block  Block
	width  int
	pieces []byte // K rows, each padded
}

// NewCoder wraps one layer of a run that holds it.
func NewCoder(r run.Run, layer Layer) *Coder {
	wrapped := wrap(pack.Encode(r.Only(layer.Parts())))
	c := &Coder{block: BlockOf(&r.Seal, layer), width: len(wrapped) / K}
	c.pieces = make([]byte, K*padded(c.width))
	for i := range K {
		copy(c.piece(i), wrapped[i*c.width:][:c.width])
	}
	return c
}

func (c *Coder) piece(i int) []byte {
	stride := padded(c.width)
	return c.pieces[i*stride:][:stride]
}

// Width is the bytes in each symbol.
func (c *Coder) Width() int { return c.width }

// Symbol is one of a phone's symbols: the sum of each piece times its coefficient.
func (c *Coder) Symbol(phone event.PhoneID, number int) []byte {
	var row [K]byte
	coefficients(row[:], phone, number)
	sum := make([]byte, padded(c.width))
	for i, coefficient := range row {
		field.GalMulSliceXor(coefficient, c.piece(i), sum)
	}
	return sum[:c.width]
}

// Share is a phone's first count symbols, signed.
func (c *Coder) Share(phone event.PhoneID, count int, signer run.Signer) Share {
	s := Share{Block: c.block, Width: c.width, Symbols: make([]byte, 0, count*c.width)}
	for number := range count {
		s.Symbols = append(s.Symbols, c.Symbol(phone, number)...)
	}
	s.sign(phone, signer)
	return s
}
