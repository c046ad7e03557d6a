package handover

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"io"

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

// encapsulatedSize is that of an X25519 public key.
const encapsulatedSize = 32

// A Reader gives a file's records in order.
type Reader struct {
	Head
	in        io.Reader
	recipient *hpke.Recipient
}

// Open reads as far as the head, and checks its signature. Whether the signer is enrolled is for the server to say.
func Open(in io.Reader, site trust.Key, key *ecdh.PrivateKey) (*Reader, error) {
	preamble := make([]byte, len(magic)+len(site)+encapsulatedSize)
	_, err := io.ReadFull(in, preamble)
	info := preamble[:len(magic)+len(site)]
	switch {
	case !bytes.HasPrefix(preamble, []byte(magic)):
		return nil, ErrNotHandover
	case err != nil:
		return nil, ErrDamaged
	case !bytes.HasSuffix(info, site[:]):
		return nil, ErrOtherSite
	}
	private, err := hpke.NewDHKEMPrivateKey(key)
	if err != nil {
		return nil, err
	}
	r := &Reader{in: in}
	r.recipient, err = hpke.NewRecipient(preamble[len(info):], private, hpke.HKDFSHA256(), hpke.AES256GCM(), info)
	if err != nil || r.read(&r.Head) != nil {
		return nil, ErrDamaged
	}
	if !r.Phone.Signed(trust.ForHandover, r.message(preamble), r.Signature) {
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
	plain, err := r.recipient.Open(nil, sealed)
	if err != nil {
		return err
	}
	return pack.Decode(plain, into)
}
