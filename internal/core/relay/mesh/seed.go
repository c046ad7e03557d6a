package mesh

import (
	"crypto/hmac"
	"crypto/sha256"

	"lifeboat/internal/model/trust"
)

// CertificateSeed is a secret from which the host makes the certificate that browsers know this hub by. It lasts as long
// as the enrolment, and reveals nothing of the phone's key.
func (m *Mesh) CertificateSeed() [32]byte {
	mac := hmac.New(sha256.New, m.cfg.Secret)
	mac.Write([]byte(trust.ForHubSeed))
	return [32]byte(mac.Sum(nil))
}
