package serverhost

import (
	"context"
	"crypto/rand"
	"errors"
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
		err := h.reviewKey()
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

// reviewKey withdraws the key when three phones are known to hold the means to give it back. It restores the key only
// when the site has no phone left, as after a mission's close, since a restart would then need a person with the kit.
func (h *Host) reviewKey() error {
	var held, deserted bool
	switch current, _ := h.currentRole(); {
	case current.core != nil:
		_ = current.core.peek(func(s *server.Server) { // if the lead has just ended, nothing is known and nothing changes
			held = s.PhonesHoldKey()
			deserted = !held && hasNoPhones(s.Roster())
		})
	case current.mirror != nil:
		current.withRoster(func(known *roster.Roster) { deserted = hasNoPhones(known) })
		held = !deserted && h.leaderHasWithdrawnKey()
	case h.waiting.Load():
		held = h.leaderHasWithdrawnKey()
	}
	switch onDisk := h.folder.KeyOnDisk(); {
	case held && (onDisk || h.folder.EarlierSecretsUnlock()):
		return h.folder.WithdrawKey()
	case deserted && !onDisk:
		return h.folder.RestoreKey()
	}
	return nil
}

func (h *Host) leaderHasWithdrawnKey() bool {
	leader, led := h.leaderSince(fresh)
	return led && leader.KeyWithdrawn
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
	return h.dealer.Secret.Answer(request, h.Identity().Site, func(trust.Cert) bool { return revoked }, rand.Reader)
}
