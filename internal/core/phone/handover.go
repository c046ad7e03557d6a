package phone

import (
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/trust"
)

// Key is the public key that the phone was enrolled with.
func (p *Phone) Key() trust.Key { return p.id.Secret.Key() }

// SignHandover vouches for a file that goes to a server in the phone's place.
func (p *Phone) SignHandover(message []byte) trust.Signature {
	return p.id.Secret.Sign(trust.ForHandover, message)
}

// SignReferral vouches for a patient's record that goes to another site.
func (p *Phone) SignReferral(message []byte) trust.Signature {
	return p.id.Secret.Sign(trust.ForReferral, message)
}

// UnreadableWrites counts those of the outbox that the disk cannot give.
// A newest write that is damaged counts too, since nothing else in a file of the phone's shows that it was made.
func (p *Phone) UnreadableWrites() int {
	if p.outbox.lostNewest() {
		return 1
	}
	return p.outbox.unreadable()
}

// Checkpoints is the newest of each server.
func (p *Phone) Checkpoints() []checkpoint.Issue { return p.checkpoints.Read(p.checkpoints.Names()) }

// SnapshotAndCounts is the parts of the directory that are of use once pages are lost.
func (p *Phone) SnapshotAndCounts() []directory.Part {
	held := p.directory.Holding()
	held.Volumes = nil
	return p.directory.Read(held)
}
