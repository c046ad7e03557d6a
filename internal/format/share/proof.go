package share

import (
	"crypto/sha256"
	"slices"

	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// A Proof is a server's signature on a share. It names every bad share at once when a block will not decode.
// It signs a hash chain that runs from the share's last symbol to its first, so dropping symbols leaves it good:
//
//	chain(n) = SHA-256('Y' ‖ symbol n ‖ chain(n+1)), and zero after the last symbol that was signed
type Proof struct {
	_         struct{}   `cbor:",toarray"`
	By        event.Term // the term whose server signed
	Dropped   event.Hash // the chain of the symbols that follow those of the share
	Signature trust.Signature
	Checksums []byte // of each symbol, end to end
}

// UnmarshalCBOR also reads a proof of release 0.6.0 or earlier, which is a list of three items and has no checksums.
func (p *Proof) UnmarshalCBOR(data []byte) error {
	const listOfThree, listOfFour, null = 0x83, 0x84, 0xf6
	if data[0] == listOfThree {
		data = slices.Concat([]byte{listOfFour}, data[1:], []byte{null})
	}
	type fields Proof
	return pack.Decode(data, (*fields)(p))
}

// chainFrom is the chain at a symbol, given the chain of what follows the share's last.
func (s *Share) chainFrom(number int, chain event.Hash) event.Hash {
	h := sha256.New()
	for i := s.Count() - 1; i >= number; i-- {
		h.Reset()
		h.Write([]byte{'Y'})
		h.Write(s.Symbol(i))
		h.Write(chain[:])
		h.Sum(chain[:0])
	}
	return chain
}

func (s *Share) message(phone event.PhoneID) []byte {
	return pack.Encode([]any{s.Block, phone, s.Width, s.chainFrom(0, s.Proof.Dropped)})
}

func (s *Share) sign(phone event.PhoneID, signer run.Signer) {
	s.Proof = &Proof{By: signer.Term, Checksums: s.checksums(phone)}
	s.Proof.Signature = signer.Secret.Sign(trust.ForShare, s.message(phone))
}

// Disproved reports whether a share is certainly not as it was signed. That cannot be told if its signer is unknown.
func (s *Share) Disproved(phone event.PhoneID, keys run.Sealers) bool {
	if s.Proof == nil {
		return true
	}
	_, known := keys.Sealer(s.Proof.By, s.Block.Span)
	return known && !s.Proved(phone, keys)
}

// Proved reports whether a server of the site made this share for this phone.
func (s *Share) Proved(phone event.PhoneID, keys run.Sealers) bool {
	if s.Proof == nil || !s.Valid() {
		return false
	}
	key, ok := keys.Sealer(s.Proof.By, s.Block.Span)
	return ok && key.Signed(trust.ForShare, s.message(phone), s.Proof.Signature)
}
