package phone

import (
	"slices"

	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// This file has the writes of the outbox that a server would not stamp.

// A Verdict says why a write is kept out of the history.
type Verdict uint8

// The verdicts.
const (
	Unopposed Verdict = iota // nothing keeps it out
	Held                     // it awaits review; it is as precious as any other unsaved write
	Rejected                 // an operator has reviewed it, and found it false
	Invalid                  // no server would take it
)

// Final reports whether a write counts for nothing, and need reach nobody.
func (v Verdict) Final() bool { return v == Rejected || v == Invalid }

// verdictOn goes by the roster first, since a server gives one reason for held and rejected writes alike.
func (p *Phone) verdictOn(w *pending) Verdict {
	switch {
	case w.state != event.Stamped && p.roster.Rejected(w.id):
		return Rejected
	case w.state != event.Refused:
		return Unopposed
	case w.wentToReview():
		return Held
	}
	return Invalid
}

func (w *pending) wentToReview() bool { return w.reason == wire.ErrHeldForReview.Error() }

// heldWrites names the writes that await review, and those of them that travel apart between phones.
type heldWrites struct {
	all, large stretch.Ranges
	roster     int // its length
}

// heldIDs gives those sets, which the caller must not change.
func (p *Phone) heldIDs() (all, large stretch.Ranges) {
	o := p.outbox
	if o.held == nil || o.held.roster != p.roster.Length() {
		o.held = &heldWrites{roster: p.roster.Length()}
		for _, w := range o.writes.refused() {
			if p.verdictOn(w) != Held {
				continue
			}
			if o.held.all.Add(w.id); w.bodySize >= mesh.LargeBody {
				o.held.large.Add(w.id)
			}
		}
	}
	return o.held.all, o.held.large
}

// offerAgain puts back in line those of the writes that went to review which pass a test.
func (o *outbox) offerAgain(test func(event.ID) bool) {
	for _, w := range o.writes.refused() {
		if w.wentToReview() && test(w.id) {
			w.reason = ""
			w.sent = false
			o.setState(w, event.Local, event.Position{})
			o.startCopying(w)
			o.queue = append(o.queue, w)
		}
	}
}

// offerHeldAgain follows each welcome. The server that held a write may since have been lost with its copy.
func (o *outbox) offerHeldAgain() { o.offerAgain(func(event.ID) bool { return true }) }

// dismissalKey marks a write as dismissed. It is too long to be taken for a write's own key.
func dismissalKey(id event.ID) string { return outboxPrefix + "dismissed " + id.String() }

// Dismiss is the user's word that a write with a final verdict has been dealt with. It stays on the phone, but no longer
// keeps the phone from retiring, and is then erased with the rest. No other write can be dismissed.
func (p *Phone) Dismiss(id event.ID) {
	if w := p.outbox.byID[id]; w != nil && p.verdictOn(w).Final() {
		w.dismissed = true
		p.outbox.noteChange(w)
		p.store.Put(dismissalKey(id), pack.Record(true))
	}
}

// isDismissed allows for a rejection that was undone, and for releases up to 0.7.0, which let a held write be dismissed.
func (p *Phone) isDismissed(w *pending) bool { return w.dismissed && p.verdictOn(w).Final() }

func (p *Phone) dismissed() []*pending {
	return slices.DeleteFunc(slices.Collect(p.outbox.writes.all()), func(w *pending) bool { return !p.isDismissed(w) })
}

func (p *Phone) dropDismissed() {
	for _, w := range p.dismissed() {
		p.outbox.drop(w)
		p.outbox.erase(w)
	}
}
