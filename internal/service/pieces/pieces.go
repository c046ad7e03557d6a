// Package pieces is the file that keeps, beside a closed mission's archive, the phones' shares of records that are missing.
// They are too few to decode. With those of a phone that was thought lost, any server of the site may yet do that.
//
// The file starts with `lifeboat pieces 1\n` and the site's key. Then come records, each a 32-bit big-endian length and CBOR:
// first the roster's pieces, one to a record as `{1: piece}`, and then each share as `{2: [phone, share]}`. A length of zero ends it.
// It is neither signed nor encrypted. Each roster piece and each share carries its own proof.
package pieces

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const magic = "lifeboat pieces 1\n"

// Why a file is refused.
var (
	ErrNotPieces = errors.New("that is not a file of pieces")
	ErrOtherSite = errors.New("those pieces are another site's")
	ErrDamaged   = errors.New("that file of pieces is damaged or cut short; copy it or save it again")
)

// A Record has one of its fields.
type Record struct {
	Roster *roster.Piece `cbor:"1,keyasint,omitempty"`
	Share  *share.Held   `cbor:"2,keyasint,omitempty"`
}

// A Writer makes a file. It is whole only once Close has succeeded.
type Writer struct{ out *bufio.Writer }

// NewWriter begins a site's file.
func NewWriter(out io.Writer, site trust.Key) Writer {
	w := Writer{bufio.NewWriter(out)}
	_, _ = w.out.Write(append([]byte(magic), site[:]...)) // a bufio.Writer keeps its first error for the next call
	return w
}

// Put adds a record.
func (w Writer) Put(record Record) error {
	encoded := pack.Encode(record)
	_, err := w.out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
	return err
}

// Close ends the file.
func (w Writer) Close() error {
	_, _ = w.out.Write(make([]byte, 4)) // Flush reports any error
	return w.out.Flush()
}

// Is reports whether a file starts as one of these. It takes nothing from the reader.
func Is(in *bufio.Reader) bool {
	start, _ := in.Peek(len(magic)) // one that is too short is some other file
	return string(start) == magic
}

// Read visits each record of a site's file. Every share that it gives is valid.
func Read(in *bufio.Reader, site trust.Key, visit func(Record) error) error {
	if !Is(in) {
		return ErrNotPieces
	}
	head := make([]byte, len(magic)+len(site))
	if _, err := io.ReadFull(in, head); err != nil {
		return ErrDamaged
	}
	if trust.Key(head[len(magic):]) != site {
		return ErrOtherSite
	}
	for {
		var size uint32
		if binary.Read(in, binary.BigEndian, &size) != nil || size > wire.MaxTransfer {
			return ErrDamaged
		}
		if size == 0 {
			return nil
		}
		var record Record
		encoded := make([]byte, size)
		if _, err := io.ReadFull(in, encoded); err != nil || pack.Decode(encoded, &record) != nil || record.Share != nil && !record.Share.Share.Valid() {
			return ErrDamaged
		}
		if err := visit(record); err != nil {
			return err
		}
	}
}
