package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// asOfGrace is how long a phone's last word may have spent on its way. A phone gives up on a link in about that time.
const asOfGrace = 8 * time.Second

// staleAfter is how long three phones may be silent before a server must say that its word is stale.
const staleAfter = 10 * time.Second

// A claimKey changes when a server's word is worth checking again.
type claimKey struct {
	version uint64
	state   server.State
	unheard int
	except  int
	counted int
	since   time.Duration
	current time.Duration // roughly the present, unless it is stale
}

// claim is what a server owes if it says that nothing is missing: all that the phones it has heard have held since
// before its term or its stated time. If it lists none as unheard, that is every phone that it should know of.
func (l *leader) claim(standing server.Standing) check.Claim {
	w := l.world
	if standing.State == server.Whole {
		standing.Unheard = nil
	}
	c := check.Claim{Disks: []*check.Disk{l.disk.truth}, Since: l.opened, Void: w.void(l.core.Roster())}
	c.UnderReview = func(author event.PhoneID) bool { return underReview(l.core.Roster(), author) }
	if stated := standing.AsOf.Sub(time.Unix(epoch, 0)); !w.skewed && len(standing.Unheard) == 0 {
		c.Since = max(c.Since, stated-asOfGrace)
	}
	for _, d := range w.phones {
		_, listed := l.core.Roster().Member(d.id)
		joined := d.app != nil && d.joined != 0 && (listed || d.joined <= l.opened)
		if joined && l.vouchesFor(d) && !l.disclaims(standing, d) {
			c.Disks = append(c.Disks, d.disk.truth)
		}
	}
	return c
}

// void is what revoking a server gives up: its later stamps, what shares a run with them, and what it sealed again later.
func (w *World) void(known *roster.Roster) event.Spans {
	if len(w.stolen) == 0 {
		return nil
	}
	stamps := known.Void()
	void := stamps
	for _, seal := range w.library.seals {
		if key, valid := known.Sealer(seal.Signer(), seal.Span()); !valid && known.ServerRevoked(key) || stamps.Overlaps(seal.Span()) {
			void = void.Union(event.Spans{seal.Span()})
		}
	}
	return void
}

// doubt is the phones whose order a standing admits to not knowing. Nothing is admitted in a rebuild.
func (l *leader) doubt(standing server.Standing) (d check.Doubt) {
	if standing.State == server.Rebuilding {
		return d
	}
	for _, phone := range l.world.record.Enrolments() {
		name := fmt.Sprintf("(unknown phone %08x)", phone) // as one that the roster has lost is called
		if m, listed := l.core.Roster().Member(phone); listed {
			name = m.Name
		}
		named := func(exception string) bool { return strings.HasPrefix(exception, "the order of phone "+name+"'s") }
		if slices.ContainsFunc(standing.Except, named) {
			d.Phones = append(d.Phones, phone)
		}
	}
	return d
}

// checkStanding holds the server's present word against the record.
func (l *leader) checkStanding() error {
	snapshot := l.committed().Snapshot()
	standing := snapshot.Standing()
	if err := l.checkActs(standing); err != nil {
		return err
	}
	if err := l.checkCheckpoints(snapshot); err != nil {
		return err
	}
	claim := l.claim(standing)
	key := claimKey{l.core.Version(), standing.State, len(standing.Unheard), len(standing.Except), snapshot.Counted().Len(), claim.Since.Truncate(time.Second), 0}
	if !standing.Stale {
		key.current = l.world.now.Truncate(asOfGrace)
	}
	if key == l.checked {
		return nil
	}
	l.checked = key
	opened := l.world.anyEntity()
	if err := cmp.Or(l.checkChart(opened), l.checkEarly(opened), l.checkAbsences(snapshot), l.checkPictures(snapshot, standing)); err != nil {
		return err
	}
	history, err := historyOf(snapshot)
	if err != nil {
		return unlessStale(err)
	}
	err = cmp.Or(l.checkAuthors(history), l.world.record.InOrder(history, l.doubt(standing)))
	if err != nil || standing.State != server.Whole && standing.State != server.CaughtUp || standing.Missing > 0 {
		return err
	}
	if standing.Pictures.Missing > 0 {
		if history, err = withHoles(snapshot, history); err != nil {
			return unlessStale(err)
		}
	}
	if err := cmp.Or(l.world.record.Includes(history, claim), l.checkCurrent(standing, history)); err != nil {
		return fmt.Errorf("%w: %s says %s: %w", check.ErrHidden, l.machine.name, standing.State, err)
	}
	return nil
}

// checkAuthors demands that no record comes before its author's enrolment, unless some disk has been damaged.
func (l *leader) checkAuthors(history []event.Entry) error {
	if l.world.harmed || l.world.rotted {
		return nil
	}
	for i := range history {
		id := history[i].ID
		if _, listed := l.core.Roster().Member(id.Phone); !listed && id.Phone != 0 {
			return fmt.Errorf("%s has %s, and does not know its author", l.machine.name, id)
		}
	}
	return nil
}

// checkCurrent holds a whole that is not called stale to the present, since its readers are not shown its time.
// A write that is safe on another server has taken three phones from this one, which must have missed them by now.
func (l *leader) checkCurrent(standing server.Standing, history []event.Entry) error {
	w := l.world
	if standing.State != server.Whole || standing.Stale || standing.ExceptsRecords() || w.harmed || w.onWord {
		return nil
	}
	return w.record.HasWhatWasSafe(history, w.now-staleAfter-asOfGrace)
}

// checkChart checks that a chart is in order, and either lists all that it lacks or says that it cannot.
func (l *leader) checkChart(patient event.Entity) error {
	charts, err := l.chartsOf(patient, l.committed().Chart)
	if err != nil {
		return unlessStale(err)
	}
	record := l.world.record
	record.Fail(l.checkVersion(patient, charts[0]))
	record.Fail(l.checkRow(patient, charts[0]))
	var entries []event.Entry
	vouched := true
	for _, chart := range charts {
		state := chart.Standing.State
		if err := record.InOrder(chart.Entries, l.doubt(chart.Standing)); err != nil {
			return err
		}
		if state != server.Rebuilding {
			record.Fail(check.Marked(chart.Entries, chart.Standing.Missing-chart.Absent, state == server.Gaps || chart.Standing.ExceptsRecords()))
		}
		vouched = vouched && state != server.Rebuilding && !chart.MayLack
		entries = append(entries, chart.Entries...)
	}
	if !vouched {
		return nil
	}
	standing := charts[0].Standing
	if err := l.world.includesPatient(entries, l.claim(standing), patient); err != nil {
		return fmt.Errorf("%w: %s says that the chart of %s is %s: %w", check.ErrHidden, l.machine.name, patient.Key, standing.State, err)
	}
	return nil
}

// checkRow checks that the standing which the API's lists would give a patient's row is that of the chart.
func (l *leader) checkRow(patient event.Entity, chart server.Chart) error {
	row, err := l.core.Standings().Of(patient)
	if err != nil {
		return unlessStale(err)
	}
	if row.Standing.State != chart.Standing.State || row.Standing.Missing != chart.Standing.Missing || row.MayLack != chart.MayLack {
		return fmt.Errorf("%w: the row of %s is %+v, and its chart %+v", check.ErrDiffers, patient.Key, row.Standing, chart.Standing)
	}
	return nil
}

// A reading is a chart at one mark of the history.
type reading struct {
	mark     ledger.Mark
	heldBack string // changes whenever the entries that a rebuild keeps out of the chart may
	chart    server.Chart
}

// checkVersion checks that a chart has not changed unless the ledger says so, since stored summaries go by that.
func (l *leader) checkVersion(entity event.Entity, chart server.Chart) error {
	last := l.read[entity]
	changes := l.core.Snapshot().Since(last.mark)
	now := reading{mark: changes.Mark, chart: chart}
	if chart.HeldBack != nil {
		order := l.core.Snapshot().Order()
		now.heldBack = fmt.Sprint(order.Revision, order.Unplaced)
	}
	l.read[entity] = now
	changed := changes.Lost || now.heldBack != last.heldBack
	if err := changes.Charts(func(e event.Entity) { changed = changed || e == entity }); err != nil || changed {
		return unlessStale(err)
	}
	return check.Same(check.Answer{History: last.chart.Entries}, check.Answer{History: chart.Entries})
}

func unlessStale(err error) error {
	if errors.Is(err, ledger.ErrStale) {
		return nil
	}
	return err
}

// historyOf has the wrappers too, which are held to the same promises as any entry.
func historyOf(snapshot *server.Snapshot) (history []event.Entry, err error) {
	view := *snapshot.View
	view.WithWrappers = true
	err = view.History(func(e *event.Entry) error {
		history = append(history, *e)
		return nil
	})
	return history, err
}
