// Package rollcall decides whether enough phones have been heard to end a rebuild, and whether the site may be called whole.
//
// A phone is *heard* when it has reported in the open term, and handed over the outbox that it declared. docs/internals/design.md has
// the argument: a roster that is unbroken since the founding, and whose phones have all been heard, has every phone of the
// site, so no write that was called safe can be hidden.
//
// Its invariants:
//  1. Every line of the roster is in exactly one place in a Result: under AsOf, among the unheard, or among the exceptions.
//     So "whole" never passes over a phone in silence.
//  2. AsOf is never later than a time at which each heard phone had nothing left to hand over. Where clocks or delays leave
//     doubt, it is the earlier time, which is still true.
//  3. The wait for phones ends when most of the roster or of the last shift has been heard, or after a sync period. Care
//     cannot wait for a phone that has gone home. A closed mission's server that has all of the archive waits for none.
//  4. Once that wait is over it does not begin again, even in a new term. Only the claim of "whole" starts afresh.
//  5. A phone that is given up is not thereby heard. The roster says which were not, for as long as that matters (blind.go).
//
// # Limits
//
// These bound promise 4 in docs/internals/promises.md.
//
//   - The roll call ends after a sync period, or once over half the phones have reported, or over half of the last shift. That
//     is the phones that wrote in the history's last hour, if they are ten or more and that was within four hours. It does not
//     wait at a closed mission whose server has all that was archived.
//   - A server that comes back on its own disk counts as taking over if the phones know more than that disk, or it was stopped
//     for over a sync period and a minute.
//   - A phone that had been silent for 24 hours before the old server's last checkpoint is taken to have left, and does not
//     count towards the three unheard phones that put a caution on the charts. A chart with no stay open then has no caution,
//     though a lost record could have begun one.
//   - A phone that is written off, revoked, restored or damaged counts towards the two that `whole` outlives. So does one that
//     a revoked server enrolled unseen.
//   - `whole` holds as of `as_of`, and a phone may have written since. That time can be early by about 2.5 s, or 10 s in a long
//     rebuild, and no delay makes it late. Once it is `stale`, a later write could be safe on another server.
//   - If the first server died before the founding, its replacement stays `caught-up` until `confirm-roster`. If that site was
//     at work with one or two phones, it says `whole`, except any that joined later. Enrolments before 0.4.0 may have had only
//     one witness.
//   - A second server may be at work out of reach. An app's board warns of that while three phones have yet to report since a
//     takeover, or a fifteenth of the site's were lost within 30 s while in use, which is from 3 to 16. Fewer give no sign on
//     the old server's side, nor do phones that were put away and are then used with the other.
//   - Two devices with one key are told apart only once a server has heard both, each since a restart. A phone that restarts
//     with unsent writes is unheard until they are in.
//   - An image of a server's whole disk from before the founding passes for the original until a phone shows otherwise. A
//     server with no phone says so under `except`.
package rollcall

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/stamping/terms"
	"lifeboat/internal/model/event"
)

// A RollCall is one server's. Whether each phone has been heard is kept in its Client.
type RollCall struct {
	clock      *sitetime.Clock
	history    *history.History
	clients    *clients.Table
	terms      *terms.Terms
	syncPeriod time.Duration

	over      bool
	lastShift LastShift
	shiftFrom event.Spans // the positions that it was last worked out from
	reading   bool        // a job is doing that
	sessions  clients.Notes[*clients.Session, messages]
	vouched   clients.Notes[*clients.Client, time.Duration] // all that each wrote before then has been stamped

	blind blindWatch
}

// New starts a roll call that waits for one sync period at most.
func New(clock *sitetime.Clock, h *history.History, table *clients.Table, t *terms.Terms, syncPeriod time.Duration) *RollCall {
	return &RollCall{clock: clock, history: h, clients: table, terms: t, syncPeriod: syncPeriod, blind: blindWatch{onDisk: h.Extent}}
}

// Over reports whether the wait for phones had ended at the last Review.
func (r *RollCall) Over() bool { return r.over }

// Review ends the wait for phones if it has had its chance, and reports whether it is over.
func (r *RollCall) Review() bool {
	if r.over {
		return true
	}
	heard, of := r.heard()
	if r.terms.Open() == 0 || r.terms.Listening() || of == 0 && r.history.Roster.Torn() { // the roster may be empty only because it is damaged
		return false
	}
	r.over = heard == of || 2*heard > of || r.terms.Listened() > r.syncPeriod || r.lastShiftHeard() || r.onlyErasingLeft()
	return r.over
}

// onlyErasingLeft reports whether the mission is closed, and the server has all that was archived.
// The phones that are still listed are then those that were away, so a majority of them would never answer.
func (r *RollCall) onlyErasingLeft() bool {
	known := r.history.Roster
	return known.Closed() && r.history.Ledger.Held(known.Archived()).Len() == known.Archived().Len()
}

func (r *RollCall) heard() (n, of int) {
	return r.clients.Answered(func(h *clients.Client) bool { return h.Heard })
}

// A Wait says what would end a roll call that is all that a rebuild still waits for.
type Wait struct {
	Phones int `json:"phones"` // how many more must be heard
	// Among is the unheard phones of the last shift, if it is those that count. Otherwise any will do.
	Among []string  `json:"among"`
	Until time.Time `json:"until"` // when it ends without them
}

// Wait is the quickest way to end a roll call that is not over.
func (r *RollCall) Wait() Wait {
	heard, of := r.heard()
	wait := Wait{Phones: of/2 + 1 - heard, Among: []string{}}
	if shift, ok := r.shiftWait(); ok && shift.Phones < wait.Phones {
		wait = shift
		slices.Sort(wait.Among)
	}
	left := r.syncPeriod - r.terms.Listened()
	wait.Until = time.UnixMilli(r.clock.Present()).Add(left).UTC().Truncate(time.Second)
	return wait
}
