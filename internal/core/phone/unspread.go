package phone

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/core/relay/spread"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A write is safe on three phones, and reaches the rest at their next syncs. If the server dies first there are no more syncs,
// and a raid hours later could take those three. So its author remembers it until a server says that it is widespread, and
// meanwhile offers it to a hub with its outbox.

// These bound their memory. Each counts for its body, and for savedOverhead. Large bodies have their own, and so push out no other.
const (
	unspreadBytes      = 1 << 20
	unspreadLargeBytes = 4 << 20
)

// unspread is the phone's own safe writes that may be on few phones. They are kept in memory until that server is gone.
type unspread struct {
	small, large remembered
	offered      stretch.Ranges // these have been stored for a later server: see offersaved.go
}

func (u *unspread) add(e event.Event, at event.Position) {
	if len(e.Body) < mesh.LargeBody {
		u.small.add(e, at, unspreadBytes)
	} else if len(e.Body) < unspreadLargeBytes {
		u.large.add(e, at, unspreadLargeBytes)
	}
}

// follow takes a server's word on how far its entries are widespread.
func (u *unspread) follow(to event.Position) {
	widespread := func(oldest *event.Entry) bool { return !to.Before(oldest.Position) }
	u.small.dropWhile(widespread)
	u.large.dropWhile(widespread)
}

// remembered is some writes in memory.
type remembered struct {
	writes []event.Entry // the oldest first
	ids    stretch.Ranges
	bytes  int
}

func (r *remembered) add(e event.Event, at event.Position, limit int) {
	if r.ids.Has(e.ID) {
		return
	}
	r.writes = append(r.writes, event.Entry{Event: e, Position: at})
	r.ids.Add(e.ID)
	r.bytes += len(e.Body) + savedOverhead
	r.dropWhile(func(*event.Entry) bool { return r.bytes > limit })
}

func (r *remembered) dropWhile(goes func(oldest *event.Entry) bool) {
	for len(r.writes) > 0 && goes(&r.writes[0]) {
		r.ids.Remove(r.writes[0].ID)
		r.bytes -= len(r.writes[0].Body) + savedOverhead
		r.writes[0] = event.Entry{}
		r.writes = r.writes[1:]
	}
}

// spreading is the phone as package spread sees it.
type spreading struct{ meshed }

func (s spreading) Own() (all, large stretch.Ranges) {
	u := &s.p.outbox.unspread
	all, large = s.Outbox()
	return all.Union(u.small.ids).Union(u.large.ids), large.Union(u.large.ids)
}

func (s spreading) OwnSaved() stretch.Ranges {
	u := &s.p.outbox.unspread
	return u.small.ids.Union(u.large.ids)
}

func (s spreading) SyncedAt() int64 { return s.p.state.AsOf }

func (s spreading) SavedLately() (saved event.Spans) {
	since := time.UnixMilli(s.p.state.AsOf).Add(-24 * time.Hour).Unix()
	for _, it := range s.p.runStore.Items() {
		if it.Time >= since && it.Parts.Has(run.Whole) && !it.IsLarge() {
			saved = saved.Extend(it.Span) // the items are in order
		}
	}
	return saved
}

// Unsynced keeps to what the phone had when first asked, since the runs that it then fetches come in any order.
func (s spreading) Unsynced(positions event.Spans) event.Spans {
	p := s.p
	if r := &p.recall; r.syncedAt != p.state.AsOf {
		r.syncedAt, r.syncedTo = p.state.AsOf, spread.SyncedTo(p.runStore.Holdings().Index)
	}
	to := p.recall.syncedTo
	later := slices.DeleteFunc(slices.Clone(positions), func(span event.Span) bool { return !to.Before(span.Last()) })
	if len(later) > 0 && !to.Before(later[0].First()) {
		later[0].From = to.Seq + 1
	}
	return later
}

func (s spreading) OwnWrite(id event.ID) (event.Event, bool) {
	for _, r := range []*remembered{&s.p.outbox.unspread.small, &s.p.outbox.unspread.large} {
		if r.ids.Has(id) {
			return r.writes[slices.IndexFunc(r.writes, func(e event.Entry) bool { return e.ID == id })].Event, true
		}
	}
	return s.meshed.OwnWrite(id)
}

// BulkyRoom leaves a quarter of the room for copies to records, and takes none from what the phone keeps to read.
func (s spreading) BulkyRoom() int64 {
	p := s.p
	return max(0, min(p.carryLimit()*3/4-p.carried.AllBytes(), p.roomForRuns()-p.runStore.Bytes()))
}

// Lock has a phone that is limited to some charts, or may read none, lock its spread copies as they arrive.
func (s spreading) Lock() (*stretchstore.Lock, error) {
	p := s.p
	if openers, ok := p.openers(); ok && (p.cfg.Scope != nil || !p.role.current.Reads()) {
		return stretchstore.NewLock(openers, p.cfg.Random)
	}
	return nil, nil
}
