package serverhost

import (
	"context"
	"errors"
	"time"

	"lifeboat/internal/stock"
	"lifeboat/internal/usbcopy"
	"lifeboat/internal/wake"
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
	})
}

// startCopy fills a blank server from the copy, and from then on keeps the copy current. A server that has
// history already starts at once, and is offered the copy's as it is any holder's.
func (h *Host) startCopy(ctx context.Context) (stop func()) {
	if h.usb == nil {
		return func() {}
	}
	if !h.folder.New() && stock.Open(h.store).Len() == 0 {
		h.restore(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	running, stopped := context.WithCancel(context.Background())
	go func() {
		defer stopped()
		h.usb.Run(ctx)
	}()
	return func() {
		cancel()
		wake.After(running, stopCopyWithin)
	}
}

func (h *Host) restore(ctx context.Context) {
	ctx, cancel := context.WithTimeoutCause(ctx, restoreWithin, errors.New("the copy is too slow"))
	defer cancel()
	done, err := usbcopy.Restore(ctx, h.cfg.Copy, usbcopy.SiteOf(h.folder.Identity), h.store)
	if len(done.Damage) > 0 {
		h.cfg.Log.Warn("the copy is damaged; the phones will be asked for what it lacks", "first", done.Damage[0], "faults", len(done.Damage))
	}
	if err != nil {
		h.cfg.Log.Warn("cannot read all of the copy; rebuilding from the phones", "entries", done.Entries, "reason", err)
		return
	}
	h.cfg.Log.Info("read the copy", "dir", h.cfg.Copy, "entries", done.Entries)
}

func (h *Host) copyStatus() *usbcopy.Status {
	if h.usb == nil {
		return nil
	}
	return new(h.usb.Status())
}
