package run

import "lifeboat/internal/model/trust"

// SignAgain puts this signer's signature on a run in place of the one that it has. The content stays byte for byte the
// same, so it works on any subset of a run's parts. The signer's term must be later than the run's.
func (s Signer) SignAgain(r Run) Run {
	r.Seal.By = s.Term
	r.Seal.Signature = s.Secret.Sign(trust.ForSeal, r.Seal.message())
	return r
}
