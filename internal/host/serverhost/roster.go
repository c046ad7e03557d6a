package serverhost

import (
	"context"
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/memstore"
)

// WithRoster calls f with the roster and the site's time, whether the server leads or follows. It waits out a start or a
// change of role. The roster of a standby, or of a locked server, is empty.
func (h *Host) WithRoster(ctx context.Context, f func(*roster.Roster, time.Time)) error {
	if h.AwaitKey(ctx) != nil {
		f(h.emptyRoster(), time.UnixMilli(h.Now().Wall))
		return nil
	}
	current, err := h.awaitRole(ctx, func(r role) bool { return r != role{} })
	switch {
	case current.core != nil:
		return current.core.await(ctx, func(s *server.Server) { f(s.Roster(), s.Time()) })
	case current.mirror != nil:
		current.mirror.Do(func(p *phone.Phone, now clock.Now) { f(p.Roster(), time.UnixMilli(now.Wall)) })
	case current.standby != nil:
		f(h.emptyRoster(), time.UnixMilli(h.Now().Wall))
	}
	return err
}

// LatestTime is the latest that the site's time may be, in Unix milliseconds, or zero if there is only this machine's word for it.
func (h *Host) LatestTime(ctx context.Context) (latest int64) {
	switch current, _ := h.currentRole(); {
	case current.core != nil:
		_ = current.core.peek(ctx, func(s *server.Server) { latest = s.LatestTime() }) // one that has stopped knows no time
	case current.mirror != nil:
		current.mirror.Do(func(p *phone.Phone, now clock.Now) { latest = p.LatestTime(now) })
	}
	return latest
}

// GatheringRoster reports whether the server has yet to open its first term, so that more of the roster may be on its way.
func (h *Host) GatheringRoster(ctx context.Context) (gathering bool) {
	if current, _ := h.currentRole(); current.core != nil {
		_ = current.core.peek(ctx, func(s *server.Server) { gathering = s.BeforeFirstTerm() }) // one that has stopped gathers nothing
	}
	return gathering
}

// ReadRoster reads the roster of a server's folder, as it is now.
func ReadRoster(dir string, keys folder.KeySource) (*roster.Roster, error) {
	f, err := folder.ReadServer(dir, keys)
	if errors.Is(err, folder.ErrNoStore) {
		return roster.Load(memstore.New(), trust.Key{}), nil
	} else if err != nil {
		return nil, err
	}
	return roster.Load(f.Store, f.Identity.Server.Site), f.Close()
}

func (h *Host) emptyRoster() *roster.Roster {
	empty := roster.Load(memstore.New(), h.Identity().Site)
	empty.TrustKit(h.Identity().Cert.Lineage)
	return empty
}

// heed drops the servers that a roster revokes from the list of peers. They are then no spare, no protection and nobody's leader.
func (h *Host) heed(known *roster.Roster) {
	for _, s := range known.Servers() {
		if known.ServerRevoked(s.Key) {
			h.peers.Disown(s.Key)
		}
	}
	for _, s := range h.peers.Since(time.Time{}) {
		if known.Refuses(trust.Cert{Key: s.Key, Lineage: s.Kit}) {
			h.peers.Disown(s.Key)
		}
	}
}

// toldRevoked reports whether a leader has said that this server is revoked. The roster cannot say so, since a revoked
// server is sent none. That word is not the kit's, so it never stops the server from taking phones.
func (h *Host) toldRevoked() bool {
	return slices.ContainsFunc(h.peers.Since(time.Time{}), func(s peer.Sighting) bool {
		return s.Verdict == string(server.StandbyRevoked) && !h.mayBeSeized(s.Key)
	})
}

// Shunned reports whether another server has said that this one is revoked, and no phone shows otherwise by talking to it.
// It then knows of no later revocation or change of kit, so it cannot tell who may read its records.
func (h *Host) Shunned(ctx context.Context) bool {
	shunned := !h.Locked() && h.toldRevoked()
	if current, _ := h.currentRole(); shunned && current.core != nil {
		_ = current.core.peek(ctx, func(s *server.Server) { shunned = s.PhonesInTouch() == 0 }) // a core that has stopped has no phones
	}
	return shunned
}
