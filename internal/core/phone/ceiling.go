package phone

import (
	"time"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/pack"
)

// A device may have far less storage free than it says, and other apps may take what it had. So once its storage has refused
// a write, a phone keeps under a ceiling: it drops its spare copies, and a server releases it from its surplus symbols.
// Only the room for runs and shares goes by the ceiling, so it never costs a copy that the phone has undertaken to keep.
//
// Even to make a share shorter takes room. So the host keeps a reserve of storage, and frees it at the refusal.

const (
	// ReserveBytes is the size of that reserve: enough for one sync's copies, the largest picture, and a disk's compaction.
	ReserveBytes = 32_000_000

	ceilingKey = "ptop"
	// A ceiling is tried again so long after it was set or last tried, and then rises by one part in so many.
	ceilingStands = 24 * time.Hour
	ceilingRise   = 4
)

type ceiling struct {
	_     struct{} `cbor:",toarray"`
	Bytes int64    // zero if there is none
	Tried int64    // by the wall clock
}

// budget is what the phone's runs and shares go by.
func (p *Phone) budget() int64 {
	if p.ceiling.Bytes == 0 {
		return p.cfg.Budget
	}
	return min(p.cfg.Budget, p.ceiling.Bytes)
}

func (p *Phone) heldBytes() int64 { return p.runStore.Bytes() + p.shares.Bytes() }

// StorageRefused brings the budget down to what the phone holds, of which it then keeps less, but not under Config.LeastBudget.
func (p *Phone) StorageRefused(now clock.Now) {
	if lower := max(p.cfg.LeastBudget, p.heldBytes()); p.cfg.LeastBudget > 0 && lower < p.budget() {
		p.setCeiling(now, lower)
		p.Sync(now) // a server learns of the room at a sync
	}
}

// ReserveWanted is how many bytes the host should now try to set aside, or zero. It must tell ReserveTried how that went.
// More than ReserveBytes is a trial of whether there is room to raise the ceiling, and should be cut back to that at once.
func (p *Phone) ReserveWanted(now clock.Now) int64 {
	c, held := p.ceiling, p.heldBytes()
	switch {
	case p.cfg.LeastBudget == 0 || p.cfg.Budget <= p.cfg.LeastBudget || p.durability.noRoom:
		return 0
	case c.Bytes == 0 && held >= ReserveBytes:
		return ReserveBytes
	case c.Bytes == 0 || c.Bytes >= p.cfg.Budget || held < c.Bytes/4 || max(now.Wall-c.Tried, c.Tried-now.Wall) < ceilingStands.Milliseconds():
		return 0
	}
	return max(1, c.raised()-held) + ReserveBytes
}

// ReserveTried takes the outcome of setting aside what ReserveWanted asked for.
func (p *Phone) ReserveTried(now clock.Now, bytes int64, fitted bool) {
	switch trial := bytes > ReserveBytes; {
	case trial && fitted:
		p.setCeiling(now, p.ceiling.raised())
	case trial:
		p.setCeiling(now, p.ceiling.Bytes)
	case !fitted:
		p.StorageRefused(now)
	}
}

func (c ceiling) raised() int64 { return c.Bytes + c.Bytes/ceilingRise }

func (p *Phone) setCeiling(now clock.Now, bytes int64) {
	p.ceiling = ceiling{Bytes: bytes, Tried: now.Wall}
	p.store.Put(ceilingKey, pack.Record(p.ceiling))
	p.pruning.overfull = false
}
