package phone

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A phone that has collected this many small runs syncs early, to trade them for pages.
const maxLooseRuns = 2000

// A schedule says when the phone's next sync is due.
type schedule struct {
	last  int64         // when the last one ended, in Unix milliseconds by the phone's own clock
	after time.Duration // how long after that the next is due; zero if it is due now
	runs  int           // how many runs the phone held then
	// serverOrigin is the latest that a server's clock, by the ends of its syncs, read when the monotonic clock began.
	serverOrigin int64

	called bool // a server has sent wire.SyncSoon since the last one was asked for
}

// due takes how many runs the phone holds now. A clock that has been set back counts as time gone by.
func (s schedule) due(now clock.Now, runs int) bool {
	since := time.Duration(max(now.Wall-s.last, s.last-now.Wall)) * time.Millisecond
	return s.after == 0 || since >= s.after || runs > s.runs+maxLooseRuns
}

// Sync asks for a copy of what is new, now or at the next connection.
func (p *Phone) Sync(clock.Now) { p.schedule.after = 0 }

// Synced reports whether the phone has a link, and no sync is due at once or under way on it.
func (p *Phone) Synced() bool { return p.link != nil && !p.link.syncing && p.schedule.after != 0 }

// SaveData has a mirror ping and sync seldom while nothing is written. It is then slow to notice that its server has
// gone, so this does not suit a spare.
func (p *Phone) SaveData() { p.savesData = true }

// onSyncSoon ends a mirror's idle wait. A sync that is under way may have been planned too early to bring what is new.
func (p *Phone) onSyncSoon() {
	p.schedule.after = min(p.schedule.after, p.cfg.SyncPeriod)
	p.schedule.called = true
}

// report says what is on the disk, if the server needs to know.
func (p *Phone) report(now clock.Now) {
	l := p.link
	sync := l.term != 0 && !l.syncing && p.schedule.due(now, p.runStore.Len())
	if !sync && !l.reportDue && !p.roomHasGrown() {
		return
	}
	p.reportRemnants()
	p.reportLostWrite()
	p.send(p.nextReport(now, sync))
	p.reportToRehearsal(now)
}

// nextReport makes a report, which asks for a sync if sync is set. It leaves out the inventory if that has not changed
// since the last report.
func (p *Phone) nextReport(now clock.Now, sync bool) *wire.Report {
	l := p.link
	m := &wire.Report{
		Term: l.term, Stamped: p.outbox.stamped(), Clock: p.clockReading(now),
		Free: p.free(event.Span{}), Synced: !l.syncing, Recovered: p.faults.recovered, Unreadable: p.outbox.unreadable(),
		Newest: p.outbox.newest(),
	}
	p.faults.recovered = false
	p.pruning.toldFree = m.Free
	if l.waiting {
		m.Local = len(p.outbox.queue)
		m.Recent = p.recentWrites(now)
		p.listBacklog(m)
		l.declared = m.Local
		l.hurried = false
		for _, w := range p.outbox.queue {
			if w.tried {
				m.Resent++
			}
		}
	}
	held := &wire.Inventory{Holdings: p.runStore.Holdings(), Duty: p.state.Duty, Excluded: p.excluded()}
	held.Shares, held.Others = p.shareHoldings()
	held.Directory = p.directory.Holding()
	held.Directory.Checkpoints = p.checkpoints.Names()
	if encoded := pack.Encode(held); !bytes.Equal(encoded, l.reported) {
		m.Inventory = held
		l.reported = encoded
	}
	if sync || !l.toldAppetite {
		l.toldAppetite = true
		m.Appetite = &wire.Appetite{
			Room: p.room(), MaxAge: int64(p.cfg.MaxAge / time.Second), ShareBytes: p.shares.Bytes(),
			Scoped: p.cfg.Scope != nil, Strict: p.cfg.Strict, KeepAll: p.cfg.KeepAll, CountRoom: p.directory.RoomForCounts(p.directoryRoom()),
			BatteryLow: p.batteryLow,
		}
	}
	m.Sync = sync
	if sync {
		p.sharesMoved = false
		p.faults.lostSinceReport = false
		p.foreign.news = false
		p.schedule.called = false
	}
	l.reportDue = false
	l.syncing = l.syncing || sync
	return m
}

// reportSoon must follow any loss of runs or shares, since the server counts copies by the last report.
func (p *Phone) reportSoon() {
	if p.link != nil {
		p.link.reportDue = true
	}
}

func (p *Phone) onPlan(m *wire.Plan) {
	if len(m.Keep)+len(m.Release) > 0 {
		p.setDuty(p.state.Duty.Minus(m.Release).Union(m.Keep))
		p.link.reported = nil // the next report confirms it
	}
	p.releaseShares(m)
	p.releaseRemnantsIn(m.DropOthers)
	p.forget(m.Forget)
}

func (p *Phone) setDuty(duty event.Spans) {
	p.state.Duty = duty
	p.pruning.dutyWeighed = false
	p.saveState()
}

func (p *Phone) onSynced(now clock.Now, m *wire.Synced) {
	p.link.syncing = false
	p.link.reportDue = true
	p.noteSyncInPocket(now)
	p.schedule.last = now.Wall
	p.schedule.serverOrigin = max(p.schedule.serverOrigin, m.AsOf-now.Mono.Milliseconds())
	p.schedule.after = p.cfg.SyncPeriod + p.jitter()
	if p.savesData && !p.schedule.called && p.runStore.Len() == p.schedule.runs && !m.Lean && m.Standing == p.state.Standing {
		p.schedule.after = idleSyncPeriod
	}
	if p.link.relay.table.PeerRelays() && !m.Lean {
		p.schedule.after = min(p.schedule.after, hubSyncPeriod)
	}
	p.setAsideVanished()
	p.dropDecoded()
	if m.More && p.sharesMoved || p.foreign.news || p.faults.lostSinceReport {
		p.schedule.after = 0
	}
	p.keepCheckpoint(m.Checkpoint)
	if !m.Lean && !p.faults.lostSinceReport {
		p.state.AsOf = m.AsOf
		p.state.Standing = m.Standing
	}
	if p.mirror == nil {
		p.saveState()
	}
	// Either clock may be far ahead, so age is judged by the earlier.
	p.applyRetention(min(now.Wall, m.AsOf) / 1000)
	p.scrub()
	p.recall.synced = p.runStore.Holdings().Index
	p.schedule.runs = p.runStore.Len()
}

// LatestTime is the later of this device's clock and its server's, in Unix milliseconds. It is zero until a sync has ended.
func (p *Phone) LatestTime(now clock.Now) int64 {
	if p.schedule.serverOrigin == 0 {
		return 0
	}
	return max(now.Wall, p.schedule.serverOrigin+now.Mono.Milliseconds())
}

func (p *Phone) jitter() time.Duration {
	spread := min(p.cfg.SyncJitter, p.cfg.SyncPeriod/2)
	var b [8]byte
	if _, err := io.ReadFull(p.cfg.Random, b[:]); err != nil || spread <= 0 {
		return 0
	}
	return time.Duration(binary.BigEndian.Uint64(b[:])%uint64(2*spread)) - spread
}

// onRuns keeps what the server sent, and acknowledges it.
func (p *Phone) onRuns(m *wire.Runs) error {
	if p.id.retired {
		return nil // this server has not heard that the phone has erased itself, and others take it to hold nothing
	}
	if m.Keep {
		p.keptAt = p.fenceHeard
	}
	if p.link.ack == nil {
		p.link.ack = &wire.Ack{}
	}
	p.link.ackDue = p.link.ackDue || !m.AckLater
	p.noteAnchored(m.Anchored)
	ack := p.link.ack
	runs := slices.Clip(m.Runs)
	for _, outline := range m.Outlines {
		own, err := p.fill(outline)
		if err != nil {
			return err
		}
		runs = append(runs, own)
	}
	for i, r := range runs {
		if err := r.Checkable().Verify(p.roster); err != nil {
			return err
		}
		isOwn := i >= len(m.Runs)
		held, err := p.keep(r, m.Keep || isOwn)
		p.link.ackDue = p.link.ackDue || held.Kept
		if err != nil {
			return err
		}
		if held.Parts != 0 {
			ack.Runs = append(ack.Runs, held)
		}
		ack.Declined = ack.Declined || m.Keep && !held.Kept && r.Parts().Has(run.Whole) // an index may go ahead of a copy
	}
	for _, r := range runs {
		if err := p.takeReceipt(r, m.Receipt); err != nil {
			return err
		}
	}
	return nil
}

// acknowledge names the runs that have come, but for any that have been pruned again since.
func (p *Phone) acknowledge() {
	ack := p.link.ack
	if ack == nil {
		return
	}
	ack.Runs = slices.DeleteFunc(ack.Runs, func(h wire.Held) bool {
		gone := !slices.ContainsFunc(p.runStore.InPage(h.Span[0].Page()), func(it runstore.Item) bool {
			return it.Span.Covers(h.Span.Hull()) && it.Parts.Has(h.Parts&run.Whole) &&
				(!h.Parts.Has(run.Rest) || len(h.Span.Intersect(it.Omitted())) == 0)
		}) || h.Kept && len(h.Span.Minus(p.state.Duty)) > 0
		ack.Declined = ack.Declined || gone && h.Kept
		return gone
	})
	p.link.ack = nil
	p.link.ackDue = false
	p.link.reported = nil // the server's picture now includes the acknowledgement
	p.pruning.toldFree = p.free(event.Span{})
	ack.Free = new(p.pruning.toldFree)
	p.send(ack)
}

// keep stores a run, and takes it on as duty if duty is set. If the bodies do not fit, it stores the index alone and
// takes on nothing. An index is small, and the server may rely on it to show that those positions exist.
func (p *Phone) keep(r run.Run, duty bool) (wire.Held, error) {
	span := r.Seal.Span()
	size := int64(bytesInSeal)
	for _, data := range r.Data {
		size += int64(len(data))
	}
	if r.Parts().Has(run.Whole) && size > p.free(span) {
		return p.keep(r.Only(run.Naming), false)
	}
	if !p.pruning.overfull || r.Parts().Has(run.Whole) {
		p.makeRoom(size)
	}
	it, added, err := p.runStore.Add(r)
	if err == nil && !added {
		// What is already held is acknowledged only if it is still intact.
		if _, damaged := p.read(it); damaged != nil {
			return p.keep(r, duty)
		}
	}
	if err != nil {
		return wire.Held{}, err
	}
	carried := runstore.ItemOf(r).Carries()
	duty = duty && r.Parts().Has(run.Whole)
	if duty && len(carried.Minus(p.state.Duty)) > 0 {
		p.setDuty(p.state.Duty.Union(carried))
	}
	parts := r.Parts()
	if added && parts.Has(run.Whole|run.Paged) && p.cfg.Scope != nil {
		parts = p.applyScope(it)
	}
	return wire.Held{Span: carried, Parts: parts, Kept: duty}, nil
}
