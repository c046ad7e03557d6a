package rollcall

import (
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// However many forms ask, a phone is called no more often than this.
	callEvery = 100 * time.Millisecond
	// Echoes count in whole milliseconds.
	echoRounding = 2 * time.Millisecond
	// A patient has so many wristbands at most, as far as a call is concerned.
	mostCharts = 64
)

// CallInUse gives the phones of an AskRoll that are in use, and may have an earlier write that has no stamp. It sends each
// an echo to return at once.
func (r *RollCall) CallInUse(asker *clients.Session, m *wire.AskRoll, send func(*clients.Session, *wire.AskEcho)) (unheard []event.PhoneID) {
	now := r.clock.Now.Mono
	moment := now - time.Duration(min(max(m.Ago, 0), lostAfter.Milliseconds()))*time.Millisecond - echoRounding
	named, charts := slices.Sorted(slices.Values(m.Phones)), m.Opened[:min(len(m.Opened), mostCharts)]
	for _, h := range r.clients.All {
		a := r.attendances.Of(h)
		if h == asker.Client || !a.seen || !a.writes || a.stance != wire.InUse || !clients.Expected(h.Member) {
			continue
		}
		if a.vanished != 0 && now-a.vanished > lapseAfter { // every fresh list says which doses it could have given
			continue
		}
		_, called := slices.BinarySearch(named, h.Member.Phone)
		if !called && !slices.ContainsFunc(charts, a.opened.Has) || *r.vouched.Of(h) >= moment {
			continue
		}
		unheard = append(unheard, h.Member.Phone)
		if c := h.Session; c != nil && c.Fenced {
			if e := &r.sessions.Of(c).echoes; e.called < moment && now-e.called >= callEvery {
				e.sent, e.called = now, now
				send(c, &wire.AskEcho{Sent: (now - e.welcomed).Milliseconds()})
			}
		}
	}
	return unheard
}
