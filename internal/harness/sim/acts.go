package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// A doneAct is an operator's act that a server has stopped calling pending, or has dismissed.
type doneAct struct {
	roster.Act
	at        time.Duration
	dismissed bool // it was void, and an operator did not want it
}

// checkActs notes each act once a server stops calling it pending, and demands it of every later server that says
// whole. Like a safe write, it must outlive every server and any two phones.
func (l *leader) checkActs(standing server.Standing) error {
	w := l.world
	acts := l.core.Roster().Acts()
	for _, act := range acts {
		noted := slices.ContainsFunc(w.doneActs, func(done doneAct) bool { return done.Record == act.Record })
		// A closed site does not wait for phones to hold the ends of their own retirements, nor a closing once all have
		// ended or are written off.
		awaited := !l.core.Roster().Closed() || !act.Change.Erased && (act.Change.Close == nil || slices.ContainsFunc(l.core.Roster().Members(), clients.Expected))
		if !noted && awaited && len(l.core.Pending()) == 0 {
			w.doneActs = append(w.doneActs, doneAct{Act: act, at: w.now})
		}
	}
	if standing.State != server.Whole || l.core.Term() == 0 || w.onWord || l.lostWitnesses() >= event.SafeCopies {
		return nil // the last two are limits in promise 4
	}
	for _, done := range w.doneActs {
		if l.opened <= done.at || done.dismissed {
			continue
		}
		w.reach(ActOutlived)
		if !slices.ContainsFunc(acts, func(act roster.Act) bool { return act.Record == done.Record }) && !l.answersForVoid(done.Act, standing) {
			return fmt.Errorf("%w: the act at %s was called done at %s, and %s is whole without it", check.ErrStranger, done.Record, done.at, l.machine.name)
		}
	}
	return nil
}

// lostWitnesses counts the phones that may have forgotten an act, and those that a revoked server enrolled unseen.
func (l *leader) lostWitnesses() int {
	w := l.world
	lost := maps.Clone(w.forgetful)
	for _, d := range w.phones {
		if _, listed := l.core.Roster().Member(d.id); !listed && d.joined != 0 && len(w.stolen) > 0 {
			lost[d.id] = true
		}
	}
	return len(lost)
}

// recordToken makes or revokes the API token that the line names.
func (w *World) recordToken(l line) {
	token := roster.Token{Hash: event.Digest([]byte(l.subject)), Name: l.subject, Revoked: l.verb == "operator_revokes_token"}
	w.asOperator(func(chief *leader) error { return chief.core.RecordToken(token) })
}

// cancelSlip prints a slip for someone who never comes, and cancels it.
func (w *World) cancelSlip(line) {
	const name = "absentee"
	w.asOperator(func(chief *leader) error {
		if _, err := chief.core.Invite(name, "0", false); err != nil {
			return err
		}
		return chief.core.CancelSlip(name)
	})
}

func (d *device) changeWard(l line) {
	d.world.asOperator(func(chief *leader) error { return chief.core.ChangeWard(d.name, l.options["ward"]) })
}

func (d *device) changeRole(l line) {
	d.world.asOperator(func(chief *leader) error {
		var role roster.Role
		if err := role.UnmarshalText([]byte(l.options["role"])); err != nil {
			return err
		}
		d.world.holders[d.id] = !role.Reads()
		return chief.core.ChangeRole(d.name, role)
	})
}

// paperwork is an act that harms no phone. It is often made while most are away, and followed by the server's death.
func (a *author) paperwork() {
	if a.IntN(2) == 0 {
		a.say("phone_offline %s for=%s", a.some(), a.while())
		a.pause()
	}
	token := pick(a, "lab", "pharmacy")
	a.say("%s", pick(a, "operator_makes_token "+token, "operator_revokes_token "+token, "operator_cancels_slip",
		fmt.Sprintf("operator_moves %d ward=%d", a.one(), a.IntN(3))))
	a.pause()
	if a.IntN(2) == 0 {
		a.outage()
	}
}
