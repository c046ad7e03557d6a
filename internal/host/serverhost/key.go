package serverhost

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
)

// KeyOnDiskAdvice is shown for as long as a server can be read by whoever takes it.
const KeyOnDiskAdvice = "The key to this server's disk is still on that disk, so a thief could read it. " +
	"The key leaves the disk once three phones have connected, since any of them can then give it back. " +
	"After an upgrade it waits for every phone, or for a day in which no further phone is upgraded."

// mindKey keeps the key off the disk for as long as phones can give it back, until ctx ends.
func (h *Host) mindKey(ctx context.Context) {
	noted := h.folder.Peers()
	failing := false
	for running := true; running; {
		running = wake.After(ctx, reviewEvery) // a standby's trial may end before the first review, so there is a last one
		err := h.reviewKey(ctx)
		if err != nil && !failing {
			h.cfg.Log.Error("cannot change where the key to the disk is kept; trying again", "error", err)
		}
		failing = err != nil
		peers := append(h.peers.Addresses(), h.URL()) // if this server moves, its replacement may have its address
		if !slices.Equal(peers, noted) && h.folder.NotePeers(peers) == nil {
			noted = peers
		}
	}
}

// reviewKey locks the disk as tightly as the phones allow. A leader judges that, and any other server goes by its leader.
// A lock is loosened only where a restart would otherwise need a person with the kit.
func (h *Host) reviewKey(ctx context.Context) error {
	lock, barred := h.folder.LockAndBarred()
	wanted := lock
	var toBar unlock.Barred
	switch current, _ := h.currentRole(); {
	case current.core != nil:
		_ = current.core.peek(ctx, func(s *server.Server) { // if the lead has just ended, nothing is known and nothing changes
			wanted, toBar = h.nextLock(s.DiskLock(), s.Roster()), s.Roster().Barred()
		})
	case current.mirror != nil:
		allowed := h.leadersLock()
		current.withRoster(func(known *roster.Roster) { wanted, toBar = h.nextLock(allowed, known), known.Barred() })
	case h.waiting.Load():
		wanted = max(wanted, h.standbysLock())
		if leader, _ := h.leaderSince(fresh); leader.Kit == h.Identity().Cert.Lineage {
			toBar = leader.Barred
		}
	}
	if toBar == nil { // the roster may be yet to come
		toBar = barred
	}
	if wanted == lock && (lock == unlock.Open || slices.Equal(toBar, barred)) {
		return nil
	}
	return h.folder.SetLock(wanted, toBar...)
}

// nextLock is the lock that the disk should have, given the tightest that the phones are known to allow.
func (h *Host) nextLock(allowed unlock.Lock, known *roster.Roster) unlock.Lock {
	switch unfinished := known.Kit().Changes() < h.Identity().Cert.Lineage.Changes(); {
	case hasNoPhones(known): // as after a mission's close
		return unlock.Open
	case unfinished && allowed == unlock.EveryKit: // phones are given an earlier kit's secret
		return allowed
	}
	return max(allowed, h.folder.Lock())
}

// leadersLock is the lock that the leader's shows to be safe here. It is Open if no leader is heard.
func (h *Host) leadersLock() unlock.Lock {
	leader, _ := h.leaderSince(fresh)
	if leader.Kit != h.Identity().Cert.Lineage {
		return min(leader.Lock, unlock.EveryKit)
	}
	return min(leader.Lock, unlock.OwnKit)
}

// standbysLock is leadersLock, but it does not wait for the leader's own disk to be locked. A standby is about to be put
// away, and has no use for its key until a phone comes, which brings it.
func (h *Host) standbysLock() unlock.Lock {
	_, led := h.leaderSince(fresh)
	switch lock := h.leadersLock(); {
	case !led || lock != unlock.Open:
		return lock
	case h.Identity().Cert.Lineage != "": // phones may have only an earlier kit's secret
		return unlock.EveryKit
	}
	return unlock.OwnKit
}

// standbyLockWarning is empty unless a standby was put away before its disk could be fully locked.
func standbyLockWarning(standby server.Standby, leaders unlock.Lock, barred unlock.Barred) string {
	switch {
	case standby.State == server.StandbyUsed || standby.State == server.StandbyRevoked:
		return ""
	case standby.Lock == unlock.OwnKit && len(barred) > 0 && standby.Bars != barred.Checksum():
		return fmt.Sprintf("A revoked phone can still unlock the standby at %s, and so this server's records. Switch it on for a minute now.", standby.URL)
	case standby.Lock == unlock.OwnKit && barred != nil && standby.Bars != barred.Checksum():
		return fmt.Sprintf("The standby at %s is locked against phones that are no longer revoked. Switch it on for a minute now.", standby.URL)
	case standby.Lock == unlock.OwnKit:
		return ""
	}
	danger, when := "may have its key on its disk", "now"
	if standby.Lock == unlock.EveryKit {
		danger = "still gives its key to the old kit"
	}
	if leaders <= standby.Lock {
		when = "once this server's own disk is fully locked"
	}
	return fmt.Sprintf("The standby at %s %s, and that key opens this server's records. Switch it on for a minute %s.", standby.URL, danger, when)
}

// unbarredWarning is empty unless an upgrade keeps the disk from being locked against a revoked phone.
func unbarredWarning(known *roster.Roster) string {
	if !known.HasPhonesToBar() || !known.HasPhonesToUpgrade() {
		return ""
	}
	return "A revoked phone can still unlock this server. That ends once every phone has been upgraded, or a day has passed in which no further phone has."
}

// hasNoPhones reports whether a roster shows that every phone has gone, or is going. An empty one shows nothing.
func hasNoPhones(known *roster.Roster) bool {
	stays := func(m roster.Member) bool { return !m.Revoked && !m.Retiring && !m.WrittenOff }
	return known.Highest() != 0 && !slices.ContainsFunc(known.Members(), stays)
}

// giveKey answers another server's request for its key. A server with no roster gives none, as it knows of no revocation.
func (h *Host) giveKey(ctx context.Context, request unlock.Request) (answer []byte, err error) {
	if h.Locked() {
		return nil, ErrLocked
	}
	if h.mayBeSeized(request.Cert.Key) {
		return nil, errMayBeSeized
	}
	var informed, revoked bool
	err = h.WithRoster(ctx, func(known *roster.Roster, _ time.Time) {
		informed = known.Highest() != 0
		revoked = known.Refuses(request.Cert)
	})
	switch {
	case err != nil:
		return nil, err
	case !informed || h.toldRevoked():
		return nil, errors.New("this server cannot tell which others are revoked")
	}
	own := h.Identity().Cert.Lineage
	dealer := h.dealer.Back(own.Changes() - own.Shared(request.Cert.Lineage))
	return dealer.Secrets().Answer(request, h.Identity().Site, func(trust.Cert) bool { return revoked }, rand.Reader)
}
