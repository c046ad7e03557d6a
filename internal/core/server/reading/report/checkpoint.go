package report

import (
	"lifeboat/internal/core/server/safety/checkpoints"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// Check holds the history against a checkpoint. Its verdict is Matches, Incomplete or Differs.
func (s *Snapshot) Check(c checkpoint.Checkpoint) (checkpoint.Verdict, error) {
	return checkpoints.Compare(s.View, c, s.digested)
}

// SignAs says which server signs an archive of the snapshot.
func (s *Snapshot) SignAs(server trust.Server) { s.signer = server }

// SignArchive signs the hash of an archive's summary.
func (s *Snapshot) SignArchive(summary event.Hash) (trust.Cert, trust.Signature) {
	return s.signer.Cert, s.signer.Secret.Sign(trust.ForArchive, summary[:])
}

// Signer says which site and which server the snapshot's signatures are from.
func (s *Snapshot) Signer() (siteName string, site trust.Key, server trust.Cert) {
	return s.signer.SiteName, s.signer.Site, s.signer.Cert
}

// SignReferral vouches for a patient's record that goes to another site.
func (s *Snapshot) SignReferral(message []byte) trust.Signature {
	return s.signer.Secret.Sign(trust.ForReferral, message)
}

// Authors names the site's phones.
func (s *Snapshot) Authors() map[event.PhoneID]string {
	names := map[event.PhoneID]string{}
	for _, m := range s.members {
		names[m.Phone] = m.Name
	}
	return names
}
