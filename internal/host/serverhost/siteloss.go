package serverhost

import (
	"context"
	"errors"
	"slices"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

// A server that is taking the place of a lost site leads, whatever it was before. Until the site's other servers are revoked
// it follows none of them, and gives a key or a copy only to those that the operator has kept.

// SiteLoss is how far that has come.
func (h *Host) SiteLoss() folder.SiteLoss { return *h.loss.Load() }

func (h *Host) loadSiteLoss() (err error) {
	loss := folder.LoadSiteLoss(h.cfg.Dir)
	if h.cfg.SiteLost && !loss.Unfinished() {
		loss = loss.Begun(h.cfg.Mirror)
		err = folder.SaveSiteLoss(h.cfg.Dir, loss)
	}
	h.loss.Store(&loss)
	if h.cfg.Mirror && loss.WasMirror {
		h.cfg.Mirror = false
		h.cfg.Log.Warn("this mirror was made the server when the site was lost, so --mirror is ignored; a new mirror needs an empty folder")
	}
	return err
}

// NoteSiteLoss stores a later stage, and has the door follow it.
func (h *Host) NoteSiteLoss(ctx context.Context, loss folder.SiteLoss) error {
	if err := folder.SaveSiteLoss(h.Dir(), loss); err != nil {
		return err
	}
	h.loss.Store(&loss)
	return h.Peek(ctx, h.setDoor)
}

// RestartAs stores a stage, and has Run end with NewKit, so that the server starts again in the role that goes with that.
func (h *Host) RestartAs(loss folder.SiteLoss, k *kit.Kit) error {
	err := folder.SaveSiteLoss(h.Dir(), loss)
	if err == nil {
		h.restart(NewKit{Kit: k, NewRole: true})
	}
	return err
}

// Restarting reports whether Run is about to end with NewKit.
func (h *Host) Restarting() bool { return h.restarting.Err() != nil }

func (h *Host) setDoor(s *server.Server) {
	switch loss := h.SiteLoss(); loss.Stage {
	case folder.Choosing:
		s.Door().Shut()
	case folder.Gathering:
		s.Door().OpenTo(loss.Kept)
	default:
		s.Door().Open()
	}
}

var errMayBeSeized = errors.New("this server is taking the place of a lost site, and its operator has not kept that one")

func (h *Host) mayBeSeized(key trust.Key) bool {
	loss := h.SiteLoss()
	return loss.Unfinished() && !slices.Contains(loss.Kept, key)
}

const unfinishedLoss = "This server has not finished taking the place of the lost site. Go on under Servers, The site was lost, or with `lifeboat site-lost`."
