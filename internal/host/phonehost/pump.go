package phonehost

import (
	"context"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/host/wake"
)

const (
	tickEvery      = 250 * time.Millisecond
	retrySyncEvery = 500 * time.Millisecond
	// After so many syncs have failed, the phone goes on without its disk.
	mostFailedSyncs = 4
)

// pump turns the engine's output into action. Input goes on arriving while it waits for the disk, so one sync
// covers however much came during the last.
func (h *Host) pump(ctx context.Context) {
	defer close(h.unreported)
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-h.input:
			h.commit(ctx, h.drain(false))
		case <-ticker.C:
			h.commit(ctx, h.drain(true))
		}
	}
}

// A step is one output, with what was true when it was drained.
type step struct {
	phone.Output
	session  *session
	quiet    quiet.Decision
	doze     bool
	doubtful bool
	flushers []chan struct{}
	settlers []chan struct{}
}

func (h *Host) drain(tick bool) step {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.cfg.Clock()
	if tick {
		h.phone.Tick(now)
	}
	s := step{Output: h.phone.Drain(now), session: h.session, flushers: h.flushers, settlers: h.settlers}
	s.quiet = h.phone.Quiet()
	h.followSleep(now)
	s.doubtful = s.session != nil && h.phone.Doubtful(now)
	h.writes.noteWrites(s.Notices)
	h.flushers = nil
	h.settlers = nil
	if s.Hangup != nil {
		h.hungUp(s.session, s.Hangup)
	}
	if s.session != nil && (h.asleep || !s.session.trusted) {
		status := h.phone.Status()
		if status.Online && !s.session.trusted {
			s.session.trusted = true
			h.trouble = nil
			h.cfg.Log.Info("connected", "server", s.session.url)
			if status.Self.Revoked {
				h.cfg.Log.Warn("this phone has been revoked: it is sent nothing, and its writes are held for review")
			}
		}
		s.doze = h.asleep && !status.Busy
	}
	return s
}

// commit acts on a step once the disk has it.
func (h *Host) commit(ctx context.Context, s step) {
	synced := h.syncStore(ctx)
	if !synced && ctx.Err() == nil {
		s, synced = h.pumpWithNoRoom(ctx, s)
	}
	if synced {
		h.carryOut(ctx, s)
	}
}

func (h *Host) carryOut(ctx context.Context, s step) {
	for _, warning := range s.Warnings {
		h.cfg.Log.Warn(warning)
	}
	h.followDoubt(ctx, s)
	if s.session != nil {
		s.session.out.Send(s.Send...)
		if s.Hangup != nil {
			s.session.link.Close()
		} else if s.doze {
			s.session.out.End()
		}
	}
	h.servePeers(ctx, s.Peers)
	s.Send, s.Peers.Send = nil, nil
	h.unreported <- &s
}

// syncStore tries until the store syncs. It is false if the host was stopped first, or the engine goes on without.
func (h *Host) syncStore(ctx context.Context) bool {
	for failures := 1; ctx.Err() == nil; failures++ {
		err := h.cfg.Store.Sync()
		if err == nil {
			return true
		}
		if failures == 1 {
			h.cfg.Log.Error("cannot write to the disk; nothing is confirmed until that works again", "error", err)
		}
		if failures > 1 { // one may be chance
			h.refused.Raise()
		}
		if failures == mostFailedSyncs && h.outOfRoom() {
			return false
		}
		wake.After(ctx, retrySyncEvery)
	}
	return false
}
