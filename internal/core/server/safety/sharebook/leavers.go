package sharebook

import (
	"cmp"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// Shares that are sound need no repair, but a phone may retire only once they are thick without it. Longer shares on
// the other phones mostly see to that. Where they cannot, what the leaver holds needs its three plain copies.

// NoteLeavers works out what retiring phones wait for that shares will not give. It is told how long they may take to.
func (a *Accounts) NoteLeavers(patience time.Duration) {
	a.leaving = nil
	now := a.clock.Now.Mono
	for _, h := range a.clients.All {
		if !h.Member.Retiring || !h.Counted || !clients.Expected(h.Member) || h.Contact <= a.AbsentBefore() {
			continue
		}
		phone := a.phones.Of(h)
		phone.leavingSince = cmp.Or(phone.leavingSince, now)
		if now-phone.leavingSince >= patience || !a.mayBeThick() {
			a.leaving = a.leaving.Union(h.Holdings.Index).Union(h.Shares.Spans())
		}
	}
}

// mayBeThick reports whether enough phones take shares for any to be thick.
func (a *Accounts) mayBeThick() bool {
	sharers, _ := a.clients.Answered(a.takesShares)
	return shareplan.Site{Phones: sharers + a.Site().Unheard}.Codes()
}

// Leaving is the positions that need three plain copies for a retiring phone's sake, whether or not they are sound.
func (a *Accounts) Leaving() event.Spans { return a.leaving.Minus(a.thick) }
