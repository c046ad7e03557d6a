package serverhost

import (
	"context"
	"errors"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/host/usbcopy"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/trust"
)

// A stick may hang, so a server waits for it only this long.
const (
	restoreWithin  = time.Minute
	stopCopyWithin = 2 * time.Second
)

func (h *Host) newKeeper() *usbcopy.Keeper {
	if h.cfg.Copy == "" {
		return nil
	}
	return usbcopy.NewKeeper(usbcopy.Config{
		Dir: h.cfg.Copy, ServerDir: h.Dir(), Identity: h.folder.Identity, Attach: h.Attach, Clock: h.cfg.Clock, Log: h.cfg.Log,
		ServerRevoked: h.serverRevoked.Load, Card: h.cfg.Card, Do: h.Do, Peek: h.Peek,
	})
}

// startCopy fills a blank server from the copy, and from then on keeps the copy current. A server that has
// history already starts at once. The keeper gives it whatever it still lacks of the stick.
func (h *Host) startCopy(ctx context.Context) (stop func()) {
	root := h.root
	h.root = nil
	if h.usb == nil {
		return func() {}
	}
	if !h.folder.New() && runstore.Open(h.store).Len() == 0 {
		h.restore(ctx, root)
	}
	h.serverRevoked.Store(roster.Load(h.store, h.Identity().Site).AnyServerRevoked())
	ctx, cancel := context.WithCancel(ctx)
	running, stopped := context.WithCancel(context.Background())
	go func() {
		defer stopped()
		h.usb.Run(ctx, root)
	}()
	return func() {
		cancel()
		wake.After(running, stopCopyWithin)
	}
}

func (h *Host) restore(ctx context.Context, root trust.Secret) {
	ctx, cancel := context.WithTimeoutCause(ctx, restoreWithin, errors.New("the copy is too slow"))
	defer cancel()
	done, err := usbcopy.Restore(ctx, h.cfg.Copy, h.folder.Identity, root, h.store)
	if len(done.Damage) > 0 {
		h.cfg.Log.Warn("the copy is damaged; the phones will be asked for what it lacks", "first", done.Damage[0], "faults", len(done.Damage))
	}
	if err != nil {
		h.cfg.Log.Warn("cannot read all of the copy yet; rebuilding from the phones meanwhile", "entries", done.Entries, "reason", err)
		return
	}
	h.cfg.Log.Info("read the copy", "dir", h.cfg.Copy, "entries", done.Entries)
}

func (h *Host) noteRevocations(s *server.Server) {
	if s.Roster().AnyServerRevoked() {
		h.serverRevoked.Store(true)
	}
}

func (h *Host) copyStatus() *usbcopy.Status {
	if h.usb == nil {
		return nil
	}
	return new(h.usb.Status())
}
