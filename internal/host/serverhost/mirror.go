package serverhost

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/folder"
)

// A mirror is often at headquarters, beyond a link that is paid for by the byte. It never takes over, so it need not
// notice within seconds that the leader has gone. journal/headquarters.md has what each of its habits used to cost.

const (
	// keyNewsFor is how long after an enrolment, or news of the phones' keys, a mirror keeps asking whether the key may leave its disk.
	keyNewsFor = 10 * time.Second
	// freshCopyWithin is how long a read of a mirror's copy waits for a sync.
	freshCopyWithin = 3 * time.Second
)

// restWhileLinked gives a function to call at each review of a mirror. It lets the questions to other servers rest,
// unless there is a leader to look for, or the leader may be about to withdraw its key.
func (h *Host) restWhileLinked() func(*phonehost.Host) {
	var phones int
	var dealing roster.Dealing
	var news time.Time
	return func(mirror *phonehost.Host) {
		status := mirror.Status()
		if h.folder.Lock() == unlock.OwnKit {
			h.resting.Store(status.Online)
			return
		}
		before := dealing
		mirror.Do(func(p *phone.Phone, _ clock.Now) { dealing = p.Roster().Dealing() })
		if status.Phones != phones || dealing != before {
			phones, news = status.Phones, time.Now()
		}
		awaitsKeyNews := phones >= event.SafeCopies && time.Since(news) < keyNewsFor
		h.resting.Store(status.Online && !awaitsKeyNews)
	}
}

// A MirrorCopy is a mirror's records at one moment, with the leader's last word on them.
type MirrorCopy struct {
	*Stopped
	host   *Host
	mirror *phonehost.Host
	logged *atomic.Bool // since the last flush
}

// Do returns once whatever f has put in the access log is on the mirror's disk. Nothing else that f does is kept.
func (c MirrorCopy) Do(ctx context.Context, f func(*server.Server)) error {
	if err := c.Peek(ctx, f); err != nil || !c.logged.Swap(false) {
		return err
	}
	return c.host.flushCopy(ctx, c.mirror)
}

// Peek is Do without the wait for the disk.
func (c MirrorCopy) Peek(ctx context.Context, f func(*server.Server)) error {
	return c.Stopped.Do(ctx, forCaller(ctx, f))
}

func (c MirrorCopy) log(e access.Entry, routine bool) {
	e.Detail = strings.TrimPrefix(e.Detail+", at a mirror", ", ")
	c.mirror.Do(func(p *phone.Phone, _ clock.Now) { p.LogAtMirror(e, routine) })
	c.logged.Store(true)
}

// LogReadingOfCopy puts in the access log that a context's caller has read something other than a chart at a mirror.
func (h *Host) LogReadingOfCopy(ctx context.Context, action access.Action, detail string) error {
	current, err := h.awaitRole(ctx, func(r role) bool { return r.mirror != nil })
	if err != nil {
		return err
	}
	entry := access.Entry{Time: h.wall().Unix(), Actor: access.Actor{Name: callerOf(ctx), Verified: true}, Action: action, Detail: detail}
	MirrorCopy{mirror: current.mirror, logged: new(atomic.Bool)}.log(entry, true)
	return h.flushCopy(ctx, current.mirror)
}

// LogExportOfDisk puts in the access log that a context's caller is exporting what a spare's or a mirror's disk holds.
func (h *Host) LogExportOfDisk(ctx context.Context, format string) error {
	current, err := h.awaitRole(ctx, func(r role) bool { return r.mirror != nil })
	if err != nil {
		return err
	}
	where := ", at a spare"
	if h.cfg.Mirror {
		where = ", at a mirror"
	}
	entry := access.Entry{Time: h.wall().Unix(), Actor: access.Actor{Name: callerOf(ctx), Verified: true}, Action: access.Exported, Detail: format + where}
	current.mirror.Do(func(p *phone.Phone, _ clock.Now) { p.LogAtMirror(entry, false) })
	return h.flushCopy(ctx, current.mirror)
}

// ReadCopy brings a mirror up to date if it can, and has use read what it then holds.
// A mirror never leads, so its readers take turns at its caches, and each decodes only what has come since the last.
func (h *Host) ReadCopy(ctx context.Context, use func(MirrorCopy) error) error {
	if err := h.readingCopy.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.readingCopy.Release(1)
	current, err := h.awaitRole(ctx, func(r role) bool { return r.mirror != nil })
	if err != nil {
		return err
	}
	var site report.Mirrored
	current.mirror.SyncNow()
	for began := time.Now(); !site.Connected && current.mirror.Status().Online && time.Since(began) < freshCopyWithin && wake.After(ctx, reviewEvery); {
		current.mirror.Do(func(p *phone.Phone, _ clock.Now) { site.Connected = p.Synced() })
	}
	current.mirror.Do(func(p *phone.Phone, _ clock.Now) {
		site.Told, _ = p.SiteStanding()
		site.Online = p.Status().Online
	})
	if err := h.flushCopy(ctx, current.mirror); err != nil {
		return err
	}
	f, err := folder.ReadServer(h.Dir(), func(trust.Server) (unlock.Key, error) { return h.folder.Identity.UnlockKey(), nil })
	if err != nil {
		return err
	}
	defer f.Close()
	held := MirrorCopy{host: h, mirror: current.mirror, logged: new(atomic.Bool)}
	cfg := server.Config{Care: h.cfg.Server.Care, Mirrored: &site, LogElsewhere: held.log}
	held.Stopped, err = decode(ctx, f, h.folder.FileCache, h.folder.Summaries, cfg)
	if err != nil {
		return err
	}
	return use(held)
}

// flushCopy waits until a mirror's disk has all that it has been sent, or that disk has failed or hung.
func (h *Host) flushCopy(ctx context.Context, mirror *phonehost.Host) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		for wake.After(ctx, reviewEvery) {
			if err := h.store.failure(); err != nil {
				fail(err)
			}
		}
	}()
	if err := mirror.Flush(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// MayLackRevocations reports whether this server's disk may be too old to know of a token's revocation.
// A mirror takes the word of its leader, once it has had that since it started.
func (h *Host) MayLackRevocations(ctx context.Context) (bool, error) {
	var may bool
	if !h.cfg.Mirror {
		err := h.Peek(ctx, func(s *server.Server) { may = s.MayLackRevocations() })
		return may, err
	}
	current, err := h.awaitRole(ctx, func(r role) bool { return r.mirror != nil })
	if err != nil {
		return true, err
	}
	current.mirror.Do(func(p *phone.Phone, now clock.Now) {
		standing, sinceStart := p.SiteStanding()
		if may = !sinceStart || standing.MayLackRevocations; may {
			p.Sync(now)
		}
	})
	return may, nil
}
