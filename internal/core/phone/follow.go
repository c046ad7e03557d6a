package phone

import (
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

const (
	// A phone whose sync was declined waits about this long before it asks for another that is not due.
	declinedFor = 30 * time.Second
	// followsFor is how long after a call of Follow the app is taken to be still open.
	followsFor = 10 * time.Second
)

// following is an open app's syncs between those that fall due.
type following struct {
	until    time.Duration // the app is open until then
	wanted   bool          // one has yet to end
	optional bool          // the sync that was last asked for is one of them
	declined bool          // the last of them was
	askAt    time.Duration // none is wanted before then
}

// Follow is Sync for an app that is merely open. A busy server may decline it. A hub's is never declined, since it passes
// on what others have missed.
func (p *Phone) Follow(now clock.Now) {
	if p.link != nil && p.link.relay.table.PeerRelays() {
		p.following = following{}
		p.Sync(now)
		return
	}
	p.following.until = now.Mono + followsFor
	p.following.wanted = now.Mono >= p.following.askAt
}

// describe fills in a request to sync.
func (f *following) describe(appetite *wire.Appetite, now clock.Now, due bool) {
	f.optional = !due
	appetite.Follows, appetite.Optional = now.Mono < f.until, f.optional
}

// onSyncDeclined leaves the schedule as it is, so the next sync falls due when it would have.
func (p *Phone) onSyncDeclined(now clock.Now) {
	p.link.syncing = false
	f := &p.following
	f.wanted, f.declined, f.askAt = false, true, now.Mono+declinedFor+p.jitter()%(declinedFor/2)
}

// noteSynced lets the app ask again at once, since the server may have made it a follower.
func (f *following) noteSynced() {
	f.wanted, f.declined, f.askAt = false, f.declined && !f.optional, 0
}
