package serverhost

import (
	"context"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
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
	State     server.State // empty if the mirror has not synced since it started
	AsOf      time.Time
	Connected bool // the leader answered just before the copy was read
}

// ReadCopy brings a mirror up to date if it can, and reads what it then holds. The caller must close the result.
func (h *Host) ReadCopy(ctx context.Context) (held MirrorCopy, _ error) {
	current, err := h.awaitRole(ctx, func(r role) bool { return r.mirror != nil })
	if err != nil {
		return held, err
	}
	current.mirror.SyncNow()
	for began := time.Now(); !held.Connected && current.mirror.Status().Online && time.Since(began) < freshCopyWithin && wake.After(ctx, reviewEvery); {
		current.mirror.Do(func(p *phone.Phone, _ clock.Now) { held.Connected = p.Synced() })
	}
	status := current.mirror.Status()
	held.State, held.AsOf = server.State(status.Standing), time.UnixMilli(status.AsOf)
	if err := current.mirror.Flush(ctx); err != nil {
		return held, err
	}
	ownKey := func(trust.Server) (unlock.Key, error) { return h.folder.Identity.UnlockKey(), nil }
	held.Stopped, err = ReadStopped(h.Dir(), ownKey, h.cfg.Server.Care)
	return held, err
}
