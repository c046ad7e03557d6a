package post

import (
	"crypto/hmac"
	"crypto/sha256"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// proofBytes is far more than a hub could guess in the few seconds that a nonce lasts.
const proofBytes = 12

// An Answer is a phone's account of its care on some charts, for a colleague who is about to record a dose.
type Answer struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	// Unposted is the last position of its writes that a server has made safe, and that it no longer lists.
	Unposted event.Position
	Listed   []event.ID // its newest other writes on the topics that were asked about
	Proof    []byte     // none through a server, whose word is enough
}

// A Question is what an Answer's proof ties it to.
type Question struct {
	Site   trust.Key
	Nonce  uint64 // the asker's, which shows that the answer is new
	Topics []Topic
	Key    []byte // the one that the asker and the phone agree on for trust.ForAnswer
}

// Proved gives the answer with its proof. Only the asker has to believe it, so that is an HMAC. A whole ward answers
// for each dose, and signatures would be most of what they send.
func (a Answer) Proved(q Question) Answer {
	mac := hmac.New(sha256.New, q.Key)
	mac.Write(pack.Encode([]any{q.Site, q.Nonce, append([]Topic{}, q.Topics...), a.Phone, a.Unposted, append([]event.ID{}, a.Listed...)}))
	a.Proof = mac.Sum(nil)[:proofBytes]
	return a
}

// Answers reports whether the answer has the proof that its phone would give it.
func (a Answer) Answers(q Question) bool {
	return len(q.Key) > 0 && hmac.Equal(a.Proof, a.Proved(q).Proof)
}
