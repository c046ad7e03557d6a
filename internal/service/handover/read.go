package handover

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/crypto/nacl/secretbox"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// Why a file is refused.
var (
	ErrNotHandover = errors.New("that is not a phone's handover file")
	ErrOtherSite   = errors.New("that file is from a phone of another site")
	ErrDamaged     = errors.New("that file is damaged or cut short; copy it again, or have the phone save another")
	ErrUnsigned    = errors.New("that file was not signed by the phone that it names")
)

// A Reader gives a file's records in order.
type Reader struct {
	Head
	in      io.Reader
	key     [32]byte
	records sequence
}

// Open reads as far as the head, and checks its signature. Whether the signer is enrolled is for the server to say.
func Open(in io.Reader, site trust.Key, unlock func(Lock) (FileKey, error)) (*Reader, error) {
	lock, err := ReadLock(in, site)
	if err != nil {
		return nil, err
	}
	r := &Reader{in: in}
	if r.key, err = unlock(lock); err != nil {
		return nil, err
	}
	var head cbor.RawMessage
	var fields []cbor.RawMessage
	if r.read(&head) != nil || pack.Decode(head, &r.Head) != nil || pack.Decode(head, &fields) != nil || len(fields) == 0 {
		return nil, ErrDamaged
	}
	// The signature is checked over the bytes as they came, since another release may encode the same head differently.
	fields[len(fields)-1] = pack.Encode(trust.Signature{})
	if !r.Phone.Signed(trust.ForHandover, pack.Encode([]any{lock.preamble, fields}), r.Signature) {
		return nil, ErrUnsigned
	}
	return r, nil
}

// Each visits the records that follow the head, up to and with the end.
func (r *Reader) Each(visit func(Record) error) error {
	for {
		var record Record
		if r.read(&record) != nil {
			return ErrDamaged
		}
		if err := visit(record); err != nil || record.End != nil {
			return err
		}
	}
}

func (r *Reader) read(into any) error {
	var size uint32
	if err := binary.Read(r.in, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > wire.MaxTransfer {
		return ErrDamaged
	}
	sealed := make([]byte, size)
	if _, err := io.ReadFull(r.in, sealed); err != nil {
		return err
	}
	plain, opened := secretbox.Open(nil, sealed, r.records.next(), &r.key)
	if !opened {
		return ErrDamaged
	}
	return pack.Decode(plain, into)
}
