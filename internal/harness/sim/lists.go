package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// askForListEvery is an open app's period.
const askForListEvery = 4 * time.Second

// A follower is an open app's interest in the list of charts in use.
type follower struct {
	list  *census.List
	asked time.Duration
	heard time.Duration // when it asked for the list that it has
	owed  event.Spans   // if it asked for a fresh one, what its server had stamped by then
	named event.Spans   // likewise, all that its server knew to have been stamped
}

func (d *device) openApp(line) {
	d.follower = cmp.Or(d.follower, &follower{list: &census.List{}})
}

// followList takes the server's answer, or asks again when that is due.
func (d *device) followList() {
	f := d.follower
	w := d.world
	engine := d.app.engine
	if answer := engine.TakeList(); answer != nil {
		w.record.Fail(d.takeList(answer))
	}
	k := d.app.link
	if awaited, _ := engine.Awaiting(); awaited || k == nil || w.now-f.asked < askForListEvery {
		return
	}
	fresh := w.now-f.heard > 2*askForListEvery
	f.asked = w.now
	f.owed, f.named = nil, nil
	if fresh && !w.rotted && !k.leader.ended {
		f.owed = heldBy(k.leader.committed().Snapshot()).OfTerm(k.leader.term)
		f.named = k.leader.core.Snapshot().Extent()
	}
	engine.Ask(&wire.AskList{Have: f.list.Header.Edition, Fresh: fresh})
}

// takeList holds a list to the record, and asks for the charts that have changed.
func (d *device) takeList(answer *wire.List) error {
	f := d.follower
	engine := d.app.engine
	old := f.list
	f.heard = f.asked
	if len(answer.Packed) > 0 {
		changes, err := answer.Changes()
		if err == nil {
			server, _ := engine.Roster().ServerOf(changes.Header.Edition.Term)
			f.list, err = old.Apply(changes, server)
		}
		if err != nil {
			f.list = old
			return fmt.Errorf("%w: %s cannot follow the list of charts: %w", check.ErrDiffers, d.name, err)
		}
		d.world.reach(ListFollowed)
	}
	if lacks := f.owed.Minus(f.list.Header.Held); len(lacks) > 0 {
		return fmt.Errorf("%w: %s asked for a fresh list of charts, and got one without %v", check.ErrHidden, d.name, lacks)
	}
	var behind wire.AskCharts
	for _, line := range f.list.Lines {
		if had, _ := old.Find(line.Entity); had.Tally.Lacks(line.Tally) > 0 {
			if old.Early() { // its tallies are not what the phone was sent
				had.Tally = census.Tally{}
			}
			behind.Charts = append(behind.Charts, wire.AskChart{Entity: line.Entity, Have: had.Tally, Recent: 1024})
		}
	}
	if _, awaited := engine.Awaiting(); !awaited && len(behind.Charts) > 0 {
		engine.Ask(&behind)
	}
	if f.list.Early() && !f.list.Partial() {
		d.world.served.Lists++
	}
	return d.world.record.Lists(f.list, judgedCare, f.named.Minus(d.app.givenUp()))
}

// givenUp is the positions that the phone or its server knows to be written off, or void.
func (c *client) givenUp() event.Spans {
	given := c.engine.Roster().WrittenOff().Union(c.world.void(c.engine.Roster()))
	if k := c.link; k != nil && !k.leader.ended {
		given = given.Union(k.leader.core.Roster().WrittenOff()).Union(c.world.void(k.leader.core.Roster()))
	}
	return given
}

// checkEarlyAnswer holds an answer to its word that it has all that care needs.
func (c *client) checkEarlyAnswer(chart phone.Chart) error {
	if !chart.Early {
		return nil
	}
	c.world.served.Answers++
	return c.world.record.EarlyAnswer(chart.Entity, chart.Tally.Held, chart.Stands, c.givenUp(), judgedCare)
}

// listsAreCurrent checks that each open app has a list of all that the server holds.
func (w *World) listsAreCurrent() error {
	if !slices.ContainsFunc(w.phones, func(d *device) bool { return d.follower != nil }) {
		return nil
	}
	chief, err := w.operate()
	if err != nil {
		return err
	}
	held := heldBy(chief.committed().Snapshot())
	for _, d := range w.members(chief) {
		if f := d.follower; f != nil && !w.holders[d.id] && len(held.Minus(f.list.Header.Held)) > 0 {
			return fmt.Errorf("%w: %s gets no list of charts that has %v", check.ErrWaited, d.name, held.Minus(f.list.Header.Held))
		}
	}
	return nil
}
