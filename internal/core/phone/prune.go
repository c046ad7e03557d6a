package phone

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

const (
	liveShare   = 85  // percent of the budget; the store needs the rest to compact in
	dutyShare   = 90  // percent of the room for runs; the rest takes new writes and receipts without breaking custody
	bytesInSeal = 350 // allowed for a run's seal and key
	bytesInLine = 200 // allowed for each line of the roster
	formsPart   = 4   // the list of forms takes no more than one part in so many of the budget, and beyond that passes it

	pruneAgainAfter = time.Second
	// A page closes after a day, and has its shares within another.
	tailFor = 48 * time.Hour
)

// pruning is what saves a full phone from going through its runs at every input.
type pruning struct {
	prunedAt time.Duration
	overfull bool  // the last try left the runs larger than their room
	toldFree int64 // the room for copies that the server was last told of

	anchored event.Spans // the positions whose index no server relies on

	dutyWeight    int64
	dutyWeighed   bool   // the duty has not changed since it was weighed
	dutyWeighedAt uint64 // the run store's version then
}

// capacity is how many bytes of runs and shares would fit in the budget if the outbox were empty.
func (p *Phone) capacity() int64 {
	forms := min(p.outbox.forms.bytes(), p.cfg.Budget/formsPart)
	return p.budget()*liveShare/100 - p.charts.bytes - p.checkpoints.Bytes() - int64(p.roster.Size())*bytesInLine - forms -
		p.accessLog.bytes()
}

// room is how many bytes of runs and shares fit now.
func (p *Phone) room() int64 { return max(p.leastRoom(), p.capacity()-p.outboxCharge()) }

// roomForRuns is what the shares, the directory and the carried writes leave of that.
func (p *Phone) roomForRuns() int64 {
	return p.room() - p.shares.Bytes() - p.directory.Bytes() - p.carried.AllBytes()
}

// outboxCharge is the bytes of the outbox that are set against the room. At a full site stamped writes wait for weeks.
// If they took the room, nobody could make up for the shares of staff who leave, and old pages would wear away.
func (p *Phone) outboxCharge() int64 {
	o := p.outbox
	return o.bytes - o.waiting - max(0, o.stampedBytes-p.budget()/64)
}

// leastRoom is the room that a phone has even when its outbox fills its budget: a little more than it keeps already.
// At a site of three phones no write is safe until its own author keeps a copy, so with no room the outbox would never
// empty. A compressed copy is far smaller than the writes that it frees.
func (p *Phone) leastRoom() int64 {
	step := p.budget() / 16
	if p.outboxCharge() < step {
		return 0
	}
	return min(p.promisedBytes(event.Span{})*100/dutyShare, p.capacity()-step) + step
}

func (p *Phone) onDuty(it runstore.Item) bool {
	return it.Parts.Has(run.Whole) && it.CarriesAny(p.state.Duty) || p.remnants.need(it)
}

// promisedBytes is what the phone may not drop unasked: its shares and its duty.
func (p *Phone) promisedBytes(except event.Span) int64 { return p.shares.Bytes() + p.dutyBytes(except) }

// dutyBytes is the size of the runs that the phone has undertaken to keep. It leaves out those that a new run over
// except would replace. The zero span leaves out none.
func (p *Phone) dutyBytes(except event.Span) int64 {
	if p.mirror != nil {
		return 0 // it has no duty, and holds too much to count each time
	}
	if !p.pruning.dutyWeighed || p.pruning.dutyWeighedAt != p.runStore.Version() {
		p.pruning.dutyWeight = p.weighDuty(p.runStore.Items()) + p.weighDuty(p.runStore.Suspended())
		p.pruning.dutyWeighed = true
		p.pruning.dutyWeighedAt = p.runStore.Version()
	}
	if !except.Valid() {
		return p.pruning.dutyWeight
	}
	replaced := slices.DeleteFunc(slices.Clone(p.runStore.InPage(except.Page())), func(it runstore.Item) bool {
		return !except.Covers(it.Span) || it.IsLarge() && it.Span != except
	})
	return p.pruning.dutyWeight - p.weighDuty(replaced)
}

func (p *Phone) weighDuty(items []runstore.Item) (bytes int64) {
	for _, it := range items {
		if p.onDuty(it) {
			bytes += int64(it.Size)
		}
	}
	return bytes
}

// free is the size of the largest run over a span that the phone would keep with its bodies.
func (p *Phone) free(span event.Span) int64 { return p.room()/100*dutyShare - p.promisedBytes(span) }

// roomHasGrown reports whether the server takes the phone to be nearly full, and would send it more if it knew better.
func (p *Phone) roomHasGrown() bool {
	return p.pruning.toldFree < p.budget()/4 && p.free(event.Span{}) > p.pruning.toldFree+p.budget()/32
}

// keepToBudget prunes at once, unless the last try failed. Each try visits every run and the whole outbox, so a phone
// that has nothing left to drop tries only now and again.
func (p *Phone) keepToBudget(now clock.Now) {
	if !p.pruning.overfull || now.Mono-p.pruning.prunedAt >= pruneAgainAfter {
		p.pruning.prunedAt = now.Mono
		p.makeRoom(0)
	}
}

// makeRoom prunes until the runs, and some incoming bytes, fit. Of what is not in custody, the newest bodies get
// half the space, essential bodies another quarter, and indexes the rest.
func (p *Phone) makeRoom(incoming int64) {
	p.fitDirectory()
	if p.link == nil { // with a server, they may be the last copies and on their way to it
		p.carried.ShedBulky(p.runStore.Bytes() + incoming - p.roomForRuns())
	}
	room := p.roomForRuns() - incoming
	p.pruning.overfull = false
	if p.runStore.Bytes() <= room {
		return
	}
	room -= p.room() / 50 // so that the next small run does not start this again
	free := room - p.dutyBytes(event.Span{})
	before := p.runStore.Version()
	p.strip(room, free/2, run.Index|run.Essential|run.Heads|run.Authors|run.Sliced, false)
	p.strip(room, free*3/4, run.Index, false)
	p.strip(room, 0, 0, false)
	p.shedDuty()
	p.pruning.overfull = p.runStore.Bytes() > room
	if p.runStore.Version() != before {
		p.reportSoon()
	}
}

// shedDuty breaks custody, but only by as much as the shares and the duty alone pass the whole budget. Nothing else
// that the phone stores is a reason to, since these may be the last copies. Symbols go first, having more to spare.
func (p *Phone) shedDuty() {
	if excess := p.promisedBytes(event.Span{}) - p.cfg.Budget; excess > 0 {
		p.shedShares(excess)
	}
	excess := p.dutyBytes(event.Span{}) - p.cfg.Budget
	if excess <= 0 {
		return
	}
	before := p.state.Duty
	p.strip(p.runStore.Bytes()-excess, 0, 0, true)
	if dropped := before.Minus(p.state.Duty).Len(); dropped > 0 {
		p.noteDamage(fmt.Sprintf("a budget of %d bytes is less than this phone had undertaken to keep, so it dropped its copies of %d entries", p.cfg.Budget, dropped))
	}
}

// strip cuts items down to the parts in keep, oldest first, until the runs take no more than room bytes. It leaves alone
// the newest spare bytes. It takes only items that are the phone's duty if duty is set, and otherwise only the others.
func (p *Phone) strip(room, spare int64, keep run.Parts, duty bool) {
	items := slices.DeleteFunc(slices.Clone(p.runStore.Items()), func(it runstore.Item) bool { return p.onDuty(it) != duty })
	for len(items) > 0 && spare >= int64(items[len(items)-1].Size) {
		spare -= int64(items[len(items)-1].Size)
		items = items[:len(items)-1]
	}
	if len(items) == 0 || p.runStore.Bytes() <= room {
		return
	}
	stamped := p.outbox.stamped()
	known := p.runStore.Holdings().Index
	reliedOn := p.reliedOn(items)
	for _, it := range items {
		if p.runStore.Bytes() <= room {
			return
		}
		parts := keep
		if stamped.Overlaps(it.Span) || endsItsTerm(it, known) || reliedOn[it] {
			parts |= run.Index // it is a receipt, the proof of how far a term went, or all that names a write
		}
		p.shrink(it, parts)
		if duty && !slices.Contains(p.runStore.Suspended(), it) { // one that could not be read is still there
			p.setDuty(p.state.Duty.Minus(it.Carries()))
		}
	}
}

// shrink keeps no more than some parts of an item.
func (p *Phone) shrink(it runstore.Item, keep run.Parts) {
	if keep == 0 {
		p.runStore.Remove(it)
	} else if it.Parts&(run.Essential|run.Rest|run.Sliced)&^keep != 0 {
		if r, err := p.read(it); err == nil {
			p.runStore.Shrink(it, r.Only(keep))
		}
	}
}

// applyRetention drops the bodies that are too old or out of scope, once they are not in custody.
func (p *Phone) applyRetention(nowSeconds int64) {
	if p.cfg.MaxAge == 0 && p.cfg.Scope == nil {
		return
	}
	for _, it := range p.runStore.Items() {
		switch {
		case p.onDuty(it):
		case p.cfg.MaxAge > 0 && it.Time < nowSeconds-int64(p.ageFor(it)/time.Second):
			p.shrink(it, run.Index)
		case p.cfg.Scope != nil && it.Parts.Has(run.Whole|run.Paged):
			p.applyScope(it)
		}
	}
}

// ageFor is how long a phone with an age of its own keeps a run. The tail has no shares, so its copies are all that outlives a
// raid. They stay until a server has the phone forget them, which it does once their page is thick.
func (p *Phone) ageFor(it runstore.Item) time.Duration {
	if it.Parts.Has(run.Paged) || it.IsLarge() || p.cfg.Strict {
		return p.cfg.MaxAge
	}
	return max(p.cfg.MaxAge, tailFor)
}
