package serverhost

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// lead takes phones until ctx ends, or a server that outranks it answers. If it has taken over for stranded phones,
// it first gives them time to come.
func (h *Host) lead(ctx context.Context, stranded bool) error {
	cfg := h.cfg.Server
	cfg.Identity = h.Identity()
	setDirectoryKeys(&cfg, h.folder.Identity)
	cfg.New = h.folder.New()
	cfg.Copy = cfg.New && !h.folder.MadeHere()
	cfg.DiskBehind = h.store.behind
	cfg.Addresses = *h.urls.Load()
	cfg.Disk, _ = h.folder.Mark() // with none, the folder is taken for a copy
	cfg.HandoverKeys = h.folder.Identity.HandoverKeys()
	cfg.Dealer = h.dealer
	turns := new(turnWatch)
	s, err := server.Open(loopStore{h.store, turns}, loopCache{h.folder.FileCache, turns}, cfg, h.Now())
	if err != nil {
		return fmt.Errorf("reading %s: %w", h.Dir(), err)
	}
	h.setDoor(s)
	if h.cfg.Opened != nil {
		h.cfg.Opened(s)
	}
	ties := hooks{hasPeers: h.hasPeers, drained: h.noteRevocations, turns: turns, turn: h.cfg.Turn, reserve: h.store.reserve}
	c := startCore(s, h.store, h.cfg.Clock, h.cfg.Workers, ties, h.cfg.Log)
	h.setRole(role{core: c})
	defer c.stop()
	defer h.setRole(role{})
	looking, stopLooking := context.WithCancel(ctx)
	var looker sync.WaitGroup
	looker.Go(func() { h.lookForOthers(looking, c) })
	looker.Go(func() { h.callMirrors(looking, c) })
	defer looker.Wait()
	defer stopLooking()

	progress := progressLog{log: h.cfg.Log, began: time.Now()}
	var protectionAt time.Time
	for wake.After(ctx, reviewEvery) {
		if time.Since(protectionAt) >= protectionEvery {
			protectionAt = time.Now()
			h.reviewProtection(ctx, c, progress.waitingFor)
		}
		var term event.Term
		var leader peer.Sighting
		var outranked bool
		_ = c.peek(ctx, func(s *server.Server) { // if it is stuck, nothing changes
			term = s.Term()
			h.heed(s.Roster())
			leader, outranked = h.outrankedBy(h.leadersStanding(c))
			s.MoveTo(*h.urls.Load())
			h.shareAddresses(s)
			progress.logOtherRelease(c.callers.warning(time.Now()))
			progress.review(s, int(c.lastConn)-len(c.links))
		})
		if outranked && (!stranded || time.Since(progress.began) > strandedFor) {
			h.cfg.Log.Warn("another server has more phones, a higher term or a far quicker disk; handing over", "peer", leader.Address, "phones", leader.Phones, "term", leader.Term)
			return nil
		}
		cfg.New = cfg.New && (term == 0 || h.found(ctx, c) != nil)
	}
	return nil
}

// hasPeers reports whether a server that could take over has ever answered.
func (h *Host) hasPeers() bool {
	return slices.ContainsFunc(h.peers.Since(time.Time{}), func(s peer.Sighting) bool { return !s.Mirror })
}

// found marks the site as no longer new, once its first term is durable.
func (h *Host) found(ctx context.Context, c *core) error {
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	if err := c.do(ctx, func(*server.Server) {}); err != nil {
		return err
	}
	return h.folder.Founded()
}

// shareAddresses watches every server on the roster, and puts every spare and standby on the roster for phones to find.
func (h *Host) shareAddresses(s *server.Server) {
	h.peers.Watch(s.Roster().Addresses()...)
	h.peers.Watch(s.Roster().StandbyAddresses()...)
	s.DescribeServer(s.Key(), h.cfg.Machine, false)
	for _, seen := range h.peers.Since(time.Time{}) { // a mirror is seldom asked
		s.DescribeServer(seen.Key, seen.Machine, seen.Mirror)
	}
	for _, seen := range h.peers.Since(time.Now().Add(-fresh)) {
		if h.mayBeSeized(seen.Key) {
			continue
		}
		if seen.Standby {
			if seen.URL == seen.Address {
				s.MeetStandby(seen.Cert, seen.URL, seen.Protocol, seen.Lock, seen.Barred, true)
				s.NoteStandbyDisk(seen.Cert.Key, lacksRoom(seen.Standing, s.HistoryBytes()))
			}
			continue
		}
		news := !seen.Mirror && !slices.Contains(s.Roster().Addresses(), seen.URL)
		if news && s.AddAddress(seen.URL) == nil {
			h.cfg.Log.Info("phones are told of another server", "url", seen.URL, "key", hex.EncodeToString(seen.Key[:]))
		}
	}
}

// standing is this server's word to its peers. It waits for the disk, so that a server whose disk has hung or
// filled does not keep its spare from taking over.
func (h *Host) standing(ctx context.Context, caller peer.Claim) peer.Standing {
	current, _ := h.currentRole()
	var standing peer.Standing
	answer := func(s *server.Server) {
		standing = h.leadersStanding(current.core)
		standing.Lock = h.folder.Lock()
		if caller.Key != (trust.Key{}) && s.Roster().Refuses(trust.Cert{Key: caller.Key, Lineage: caller.Kit}) {
			standing.Verdict = string(server.StandbyRevoked)
		} else if caller.Standby {
			s.MeetStandby(caller.Cert, caller.URL, caller.Protocol, caller.Lock, caller.Barred, false)
			standing.Barred = s.Roster().Barred()
			standing.Verdict = string(s.StandbyState(caller.Key))
		}
	}
	if current.core == nil || current.core.do(ctx, answer) != nil {
		return h.followersStanding()
	}
	return standing
}

func (h *Host) followersStanding() peer.Standing {
	lock, barred := h.folder.LockAndBarred()
	standing := peer.Standing{Mirror: h.cfg.Mirror, Standby: h.waiting.Load(), DiskFailed: h.Fault() != nil, Lock: lock}
	if standing.Standby {
		standing.Barred, standing.Room = barred, h.room()
	}
	return standing
}

// standing must be called with the server to itself.
func (c *core) standing() peer.Standing {
	phones := c.server.PhonesInTouch()
	c.hadPhones = c.hadPhones || phones > 0
	return peer.Standing{Leading: !c.server.Revoked(), Term: c.server.Term(), Phones: phones, HadPhones: c.hadPhones}
}
