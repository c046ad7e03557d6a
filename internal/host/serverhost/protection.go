package serverhost

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/usbcopy"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/durable"
)

const (
	protectionEvery = time.Second
	// A disk is nearly full with under a twentieth free, or too little for a day's records and their working files.
	leastFreePart  = 20
	leastFreeBytes = 200_000_000
	// spareGrace is longer than a spare's restart.
	spareGrace = 30 * time.Second
)

// Protection is what stands between a site and the death of its server, and is missing.
type Protection struct {
	Warnings []string `json:"warnings,omitempty"`
	// The server's own disk. Both are zero if the system will not say.
	DiskFree  uint64 `json:"disk_free_bytes,omitempty"`
	DiskTotal uint64 `json:"disk_total_bytes,omitempty"`
	// Moved is set while some phones may not know the server's address.
	Moved *Move `json:"moved,omitempty"`

	troubles wire.Troubles
	blank    bool // no phone has brought the roster
}

func (p *Protection) warn(trouble wire.Troubles, format string, args ...any) {
	p.troubles |= trouble
	p.Warnings = append(p.Warnings, fmt.Sprintf(format, args...))
}

// safeguards is the facts that a leader's protection is judged by.
type safeguards struct {
	free, total  uint64
	usb          *usbcopy.Status
	standbys     []server.Standby
	lock         unlock.Lock   // of the leader's own disk
	barred       unlock.Barred // by the roster
	spare        bool          // one is running
	failedSpares []string      // the addresses of those that are running, and whose disks are not working
	rebuilding   bool          // so the operator has more urgent things to do than prepare a standby
	aloneSince   time.Time     // when this server took over, or lost its spare; zero if it has done neither
}

func (g safeguards) judge() Protection {
	p := Protection{DiskFree: g.free, DiskTotal: g.total}
	if g.total > 0 && g.free < max(g.total/leastFreePart, leastFreeBytes) {
		p.warn(wire.DiskNearlyFull, "The server's disk is nearly full, with %s free. Once it is full, nothing more is saved. Make room.", humanize.Bytes(g.free))
	}
	switch usb := g.usb; {
	case usb == nil:
	case usb.State == usbcopy.Failing:
		p.warn(wire.StickOut, "The USB copy is not being kept: the stick is failing. Change it.")
	case usb.State == usbcopy.Absent || usb.SameDisk:
		p.warn(wire.StickOut, "The USB copy is not being kept: the stick is out. Plug it in.")
	}
	if g.usb != nil && len(g.usb.Unread) > 0 {
		p.warn(0, "This server does not yet have all that is on the USB stick, so delete nothing there: %s.", strings.Join(g.usb.Unread, "; "))
	}
	for _, standby := range g.standbys {
		if warning := standbyLockWarning(standby, g.lock, g.barred); warning != "" {
			p.warn(0, "%s", warning)
		}
	}
	for _, url := range g.failedSpares {
		p.warn(0, "The spare at %s is not copying, and cannot take over: its disk is full or failing.", url)
	}
	if g.spare || g.rebuilding {
		return p
	}
	ready := func(s server.Standby) bool {
		return s.State == server.StandbyReady || s.State == server.StandbyUnlocked
	}
	triedSince := func(s server.Standby) bool { return ready(s) && s.Tried.After(g.aloneSince) }
	if !g.aloneSince.IsZero() && !slices.ContainsFunc(g.standbys, triedSince) {
		p.warn(wire.SpareGone, "A spare or standby has taken over, or the spare has gone. Start another spare, or prepare a standby.")
	}
	if !slices.ContainsFunc(g.standbys, ready) {
		p.warn(wire.NoStandby, "No standby is ready. Prepare one or, if there is one, switch it on for a minute to try it.")
	}
	return p
}

// reviewProtection judges the leader's protection afresh, and has its pings carry the result. It is told why a blank
// server still has no roster, if that is known.
func (h *Host) reviewProtection(ctx context.Context, c *core, waitingFor string) {
	g := safeguards{usb: h.copyStatus(), lock: h.folder.Lock()}
	g.free, g.total = h.diskSpace()
	spareSeen := g.noteSpares(h.peers.Since(time.Time{}), time.Now())
	alone := h.tookOver
	if spareSeen.After(alone) {
		alone = spareSeen
	}
	_ = c.peek(ctx, func(s *server.Server) { // if it is stuck, the last judgement stands
		g.standbys, g.barred = s.Standbys(), s.Roster().Barred()
		g.rebuilding = s.Gathering()
		if !alone.IsZero() {
			g.aloneSince = s.Time().Add(-time.Since(alone)) // by the site's clock, as a standby's try is
		}
		protection := g.judge()
		protection.Moved, protection.blank = h.moveOf(s), s.Roster().Length() == 0
		h.keepWiFi(s)
		for _, warning := range []string{unbarredWarning(s.Roster()), clockWarning(s), c.callers.warning(time.Now()), h.web.limit.warning()} {
			if warning != "" {
				protection.Warnings = slices.Insert(protection.Warnings, 0, warning)
			}
		}
		if !g.rebuilding {
			protection.Warnings = append(h.kitWarnings(s.KitStatus()), protection.Warnings...)
		}
		if h.SiteLoss().Unfinished() {
			protection.Warnings = slices.Insert(protection.Warnings, 0, unfinishedLoss)
		}
		if waitingFor != "" {
			protection.Warnings = slices.Insert(protection.Warnings, 0, "This server has no records, since "+waitingFor+".")
		}
		s.Warn(protection.troubles)
		h.protection.Store(&protection)
	})
}

// noteSpares returns when a spare was last seen. One whose disk has failed is a spare that has just been lost.
func (g *safeguards) noteSpares(peers []peer.Sighting, now time.Time) (last time.Time) {
	for _, s := range peers {
		failed, running := s.DiskFailed, now.Sub(s.At) < spareGrace
		if s.DiskFailed = false; !isSpare(s) {
			continue
		}
		if s.At.After(last) {
			last = s.At
		}
		if running && failed {
			g.failedSpares = append(g.failedSpares, s.URL)
		}
		g.spare = g.spare || running && !failed
	}
	slices.Sort(g.failedSpares)
	g.failedSpares = slices.Compact(g.failedSpares)
	return last
}

func (h *Host) diskSpace() (free, total uint64) {
	if h.cfg.DiskSpace != nil {
		return h.cfg.DiskSpace(h.Dir())
	}
	return durable.Space(h.Dir())
}

// room is the free bytes beyond those that a day's work needs. It is nil if the system will not say.
func (h *Host) room() *uint64 {
	if free, total := h.diskSpace(); total > 0 {
		return new(free - min(free, leastFreeBytes, total/2))
	}
	return nil
}

// lacksRoom reports whether a standby's disk has failed, or has no room for a history of so many bytes.
func lacksRoom(standby peer.Standing, history int64) bool {
	return standby.DiskFailed || standby.Room != nil && *standby.Room <= uint64(history)
}

func clockWarning(s *server.Server) string {
	fault := s.ClockFault()
	if fault == 0 {
		return ""
	}
	direction := "ahead"
	if fault < 0 {
		direction = "behind"
	}
	by := fmt.Sprintf("%.0f minutes", fault.Abs().Minutes())
	if days := fault.Abs().Hours() / 24; days >= 2 {
		by = fmt.Sprintf("%.0f days", days)
	}
	return fmt.Sprintf("This server's clock seems to be %s %s. Set it, or the phones' clocks if those are wrong.", by, direction)
}

// isSpare reports whether a server can be relied on to have this one's records. One of another release copies nothing.
func isSpare(s peer.Sighting) bool { return mayTakeOver(s) && s.Protocol == wire.Version }

func mayTakeOver(s peer.Sighting) bool { return !s.Leading && !s.DiskFailed && !s.Mirror && !s.Standby }
