package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// patience is how long a healed site may take over each stage of its recovery.
const patience = 3 * time.Minute

// heal ends every fault, and demands recovery: first within the phones' budgets, then with room for every copy.
func (w *World) heal() error {
	w.endFaults()
	if err := w.waitFor(patience, w.recovered); err != nil {
		return err
	}
	if err := w.awaitDelivery(); err != nil {
		return err
	}
	for _, d := range w.living() {
		d.cfg.Budget = 0
		d.app.engine.SetBudget(0)
	}
	w.wait(max(0, w.healed+retryStuckEvery+w.latency+tickEvery-w.now)) // a lost phone's last write may still be on its way
	if err := w.waitFor(patience, w.quiet); err != nil {
		return err
	}
	if err := w.awaitAuthors(); err != nil {
		return err
	}
	if err := w.waitFor(patience, w.followKit); err != nil {
		return err
	}
	if err := w.waitFor(patience+w.scrubRound(), w.replenished); err != nil {
		return err
	}
	if err := w.waitFor(patience, w.nothingLeftOver); err != nil {
		return err
	}
	if err := w.waitFor(patience, func() error { return w.holdersReleased(false) }); err != nil {
		return err
	}
	if err := w.waitFor(patience+2*w.syncPeriod, func() error { return w.holdersReleased(true) }); err != nil {
		return err
	}
	if err := w.waitFor(patience, w.listsAreCurrent); err != nil {
		return err
	}
	kept, err := w.atRest()
	if err != nil {
		return err
	}
	if err := w.rebuildAgain(); err != nil {
		return err
	}
	if w.reached[PageCoded] {
		if err := w.rebuildFromFiles(); err != nil {
			return err
		}
	}
	return w.rebuildFromEach(kept)
}

func (w *World) endFaults() {
	w.logf("the faults end")
	w.healed = w.now
	for _, undo := range w.undo {
		undo()
	}
	w.joinSides()
	for _, m := range w.machines {
		if m.leader != nil {
			m.leader.fuse = 0
		}
		if m.stranger || w.stolen[m.id.Cert.Key] {
			m.stop(false)
		}
	}
	w.visitors = nil
	w.calm = &calm{since: w.now}
	w.wait(w.work + w.fsync + tickEvery) // the last writes reach their disks
}

func (w *World) living() []*device {
	return slices.DeleteFunc(slices.Clone(w.phones), func(d *device) bool { return d.app == nil })
}

// operate does what an operator would: keep a server running, and the roll call true to the phones that exist.
func (w *World) operate() (*leader, error) {
	chief := w.chief()
	if chief == nil {
		w.replaceServer()
		return nil, fmt.Errorf("%w: no server is stamping", check.ErrWaited)
	}
	hasWaited := w.now-max(chief.opened, w.healed) > patience/6
	if hasWaited {
		w.giveSparesTheKit(chief)
	}
	lines := map[event.PhoneID]bool{}
	enrolments := map[event.PhoneID]bool{} // that can keep copies, on whichever line
	for _, d := range w.living() {
		line := d.app.engine.Status().Self.Line
		member, listed := chief.core.Roster().Member(d.id)
		if !listed && d.joined != 0 && (w.harmed || d.early() || d.override) && hasWaited {
			w.harmed = true
			d.lose() // every record of its enrolment is gone
			continue
		}
		if line == 0 {
			line = d.id
		}
		if !member.Revoked && !member.Retiring {
			enrolments[d.id] = true
		}
		lines[line] = true
	}
	w.confirmIfAsked(chief)
	for keepers := len(enrolments); keepers < event.SafeCopies; keepers++ {
		w.join(len(w.phones)).override = true
		w.onWord = true
	}
	for _, m := range chief.core.Roster().Members() {
		if off := !lines[m.Line]; off != m.WrittenOff && w.harmed {
			w.forgetful[m.Phone] = true
			w.record.Fail(chief.core.WriteOffPhone(m.Name, off))
		}
	}
	chief.fed()
	return chief, nil
}

// replaceServer starts a blank server, unless one is running.
func (w *World) replaceServer() {
	if !slices.ContainsFunc(w.machines, (*machine).running) {
		w.startBlank()
	}
}

func (w *World) startBlank() *machine {
	m := w.machine(fmt.Sprint("blank-", len(w.machines)))
	m.format(w.kits.inUse)
	m.start()
	return m
}

// everything is the claim to all that any reachable disk holds intact.
func (w *World) everything(known *roster.Roster) check.Claim {
	c := check.Claim{Since: math.MaxInt64, Void: w.void(known).Union(w.unprovable())}
	c.UnderReview = func(author event.PhoneID) bool { return underReview(known, author) }
	for _, m := range w.machines {
		if m.running() && !known.ServerRevoked(m.id.Cert.Key) {
			c.Disks = append(c.Disks, m.disk.truth)
		}
	}
	for _, d := range w.living() {
		c.Remnants = append(c.Remnants, d.disk.remnants()...)
		if member, _ := known.Member(d.id); member.Revoked {
			c.Revoked = append(c.Revoked, d.disk.truth)
		} else {
			c.Disks = append(c.Disks, d.disk.truth)
		}
	}
	return c
}

// unprovable is the positions under seals that nobody can check any more.
func (w *World) unprovable() (set event.Spans) {
	for _, seal := range w.library.seals {
		if w.forgotten(seal.Signer()) || w.forgotten(seal.Term) {
			set = set.Union(event.Spans{seal.Span()})
		}
	}
	return set
}

// forgotten reports whether no reachable roster has a term's opening, without which its seals cannot be checked.
func (w *World) forgotten(term event.Term) bool {
	knows := func(r *roster.Roster) bool {
		_, opened := r.ServerOf(term)
		return opened
	}
	return !slices.ContainsFunc(w.machines, func(m *machine) bool {
		return m.leader != nil && knows(m.leader.core.Roster()) || m.spare != nil && knows(m.spare.engine.Roster())
	}) && !slices.ContainsFunc(w.living(), func(d *device) bool { return knows(d.app.engine.Roster()) })
}

// recovered checks that the server has all that survives, and lists the rest.
func (w *World) recovered() error {
	chief, err := w.operate()
	if err != nil {
		return err
	}
	snapshot := chief.committed().Snapshot()
	if s := snapshot.Standing(); s.State == server.Rebuilding || len(s.Unheard) > 0 {
		return fmt.Errorf("%w: %s is %s, and has not heard %v", check.ErrWaited, chief.machine.name, s.State, s.Unheard)
	}
	history, err := historyOf(snapshot)
	gaps, gapsErr := gapsOf(snapshot)
	if err = errors.Join(err, gapsErr); err != nil {
		return err
	}
	if counted := chief.committed().Status().Events; counted != len(check.Unwrapped(history)) {
		return fmt.Errorf("%w: the status counts %d events, and the history has %d", check.ErrDiffers, counted, len(check.Unwrapped(history)))
	}
	claim := w.everything(chief.core.Roster())
	doubt := chief.doubt(snapshot.Standing())
	doubt.Named = gaps.Named
	return errors.Join(
		w.record.Includes(history, claim), w.record.Accounts(history, gaps, claim), w.record.InOrder(history, doubt), w.record.Founded(history, doubt),
		w.record.AfterWhatWasSafe(w.overlap), chief.reviewHasTheRest(history), chief.foundNewestCheckpoint(), chief.checkNamed(snapshot, history, gaps.Named),
	)
}

func gapsOf(snapshot *server.Snapshot) (gaps check.Gaps, err error) {
	missing, err := snapshot.Missing()
	for _, r := range missing.Unnamed {
		gaps.Positions = gaps.Positions.Union(event.Spans{{Term: r.First.Term, From: r.First.Seq, To: r.Last.Seq}})
	}
	for _, entity := range missing.Entities {
		for _, h := range entity.Entries {
			gaps.Named = append(gaps.Named, check.Hole{Position: h.Position, ID: h.ID, Entity: entity.Entity, Kind: h.Kind})
		}
	}
	return gaps, err
}

// settled checks that every write is safe as well.
func (w *World) settled() error {
	chief, err := w.operate()
	if err != nil {
		return err
	}
	if w.noCustody && w.choosy && !slices.ContainsFunc(w.outside, func(o *outsideWrite) bool { return o.sentTo != chief }) {
		return w.recovered() // nothing makes such phones keep a copy
	}
	for _, d := range w.living() {
		if member, _ := chief.core.Roster().Member(d.id); !member.Revoked {
			if err := d.disk.truth.AllSafe(); err != nil {
				return err
			}
		}
	}
	if len(w.outside) > 0 {
		return fmt.Errorf("%w: the outside write %s is not safe", check.ErrWaited, w.outside[0].Body)
	}
	return w.recovered()
}
