package phone

import (
	"time"

	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
)

// This file joins the phone to package quiet, which says when it may sleep.

const (
	// afterSync is how long a round leaves the server, after a sync, to hand the phone writes that are short of copies.
	afterSync = 500 * time.Millisecond
	// newsEvery is how often a round asks how the site stands. A busy link has no other pings.
	newsEvery = 10 * time.Second
)

// pocketLink is what a round needs to know of the present connection. Its times are monotonic, and zero for never.
type pocketLink struct {
	syncedAt time.Duration // when a sync last ended
	askedAt  time.Duration // when the round last pinged the server
	newsAt   time.Duration // when the server's last ping came
}

// SetDevice tells the phone about its screen, charger and network. A phone that is never told never asks to sleep.
func (p *Phone) SetDevice(d quiet.Device) {
	if p.timer == nil {
		p.timer = quiet.NewTimer(p.cfg.SyncPeriod, p.outbox.next.Boot)
	}
	p.timer.SetDevice(d)
	p.presence.screenOff = !d.InUse
	p.SetBatteryLow(d.BatteryLow && !d.Charging)
}

// Wake has a sleeping phone make its next round now.
func (p *Phone) Wake(clock.Now) {
	if p.timer != nil {
		p.timer.Wake()
	}
}

// Quiet is the phone's decision at the last Drain. While it is to sleep, its host must close its links and dial nothing.
func (p *Phone) Quiet() quiet.Decision { return p.quiet }

func (p *Phone) inRound() bool { return p.timer != nil && p.timer.InRound() }

// decideOnSleep comes first in a Drain, so that the sync of a round that begins is asked for in the same Drain.
func (p *Phone) decideOnSleep(now clock.Now) {
	if p.timer == nil {
		return
	}
	var roundBegins bool
	if p.quiet, roundBegins = p.timer.Decide(now, p.quietFacts()); roundBegins {
		p.Sync(now)
	}
}

func (p *Phone) quietFacts() quiet.Facts {
	local, stamped, _ := p.outbox.writes.counts()
	f := quiet.Facts{Answered: p.mesh.ServerHasAnswered(), Helping: p.mesh.Helping()}
	if local+stamped > 0 && !p.self().Revoked { // no phone takes a revoked one's writes
		f.Uncopied = p.mesh.Copied().Intersect(p.outbox.ids).Len() < local+stamped
	}
	if l := p.link; l != nil && l.welcomed {
		f.Linked = true
		f.Busy = l.busy() || l.unanswered > 0 || l.waiting || p.Needs().Retired // its host must see that it has retired
		f.Synced = p.schedule.after != 0 && !l.syncing && l.pocket.syncedAt < l.pocket.askedAt && l.pocket.askedAt <= l.pocket.newsAt
		f.Synced = f.Synced && len(p.unsentAccesses()) == 0 // a round waits for those as long as for a sync
		f.Rebuilding, f.WaitingFor = l.news.Rebuilding, l.news.WaitingFor
	}
	return f
}

// askForNews pings the server during a round. The answer to the ping that follows a sync shows that the server has read
// the phone's last report, and says whether a rebuild needs the phone.
func (p *Phone) askForNews(now clock.Now) {
	l := &p.link.pocket
	afterASync := l.askedAt <= l.syncedAt && l.syncedAt != 0 && now.Mono-l.syncedAt >= afterSync
	stale := now.Mono-max(l.askedAt, l.newsAt, p.link.began) > newsEvery
	if p.inRound() && (afterASync || stale) {
		l.askedAt = now.Mono
		p.send(&wire.Ping{})
	}
}

func (p *Phone) noteSyncInPocket(now clock.Now) {
	p.link.pocket.syncedAt = now.Mono
	if p.timer != nil && p.timer.Unattended() {
		p.send(&wire.CopiedLocked{})
	}
}
