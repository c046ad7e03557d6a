package peer

import (
	"bytes"
	"time"

	"lifeboat/internal/model/trust"
)

// CallPath is where a mirror takes calls from a site that cannot be called. The link begins with each side's claim.
const CallPath = "/peer/call"

// Introduce signs this server's claim for one link.
func (w *Watcher) Introduce(standing Standing, binding []byte) ([]byte, error) {
	return seal(w.claim(standing), w.cfg.Identity, binding)
}

// ReadIntroduction checks that a server of the site signed a claim for a link.
func ReadIntroduction(message []byte, site trust.Key, binding []byte) (Claim, error) {
	return open(bytes.NewReader(message), site, binding)
}

// Met counts such a claim as an answer from an address, which is not watched for that.
func (w *Watcher) Met(claim Claim, address string) {
	w.saw(Sighting{Claim: claim, Address: address, At: time.Now()})
}
