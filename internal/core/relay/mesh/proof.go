package mesh

import (
	"crypto/hmac"
	"crypto/sha256"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const proofBytes = 16

// holdingProof is a holder's word to an author that a stretch is on its disk. Only the author has to believe it, so it is
// an HMAC under a key that the two share. That is a quarter of a signature's size, and there are five for each write.
//
// The other is whichever of the two this phone is not. The proof is nil if that has no usable key.
func (m *Mesh) holdingProof(other, holder event.PhoneID, ids stretch.Range, head event.Hash) []byte {
	if m.proofKeys[other] == nil {
		member, _ := m.member(other)
		key, err := m.cfg.Secret.Agree(member.Key, trust.ForHolding)
		if err != nil {
			return nil
		}
		m.proofKeys[other] = key
	}
	mac := hmac.New(sha256.New, m.proofKeys[other])
	mac.Write(pack.Encode([]any{m.cfg.Site, holder, ids, head}))
	return mac.Sum(nil)[:proofBytes]
}
