package sharebook

import (
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// When the phones have no room for a picture, a spare, a mirror or a USB copy may keep it in their place. That does not make it
// safe. Its author keeps it too, and it goes to the phones once they have room. But its label can say where it is, and its
// author need not stay for it.

// Elsewhere is the pictures that the phones have no room for, and that a connected mirror has stored on another disk.
func (l *Large) Elsewhere() (kept event.Spans) {
	if len(l.crowdedOut) == 0 {
		return nil
	}
	a := l.accounts
	pictures := l.crowdedOut.Intersect(a.history.Ledger.Pictures().Held)
	for _, h := range a.clients.Mirrors {
		if c := h.Session; c != nil && c.Fenced && !h.SameDisk {
			kept = kept.Union(pictures.Intersect(h.Holdings.Whole))
		}
	}
	return kept
}

// NotKeptFor is those of Elsewhere that a leaver need not stay for. It is told which of the leaver's own writes are not safe.
// Any other picture from before this server's start may be saved, on this phone and on two that are away.
func (l *Large) NotKeptFor(leaver *clients.Client, pending event.Spans) event.Spans {
	ownAlone := pending.Minus(leaver.Duty).Minus(leaver.Shares.Spans())
	return l.Elsewhere().Intersect(l.NeverKept().Union(ownAlone))
}

// TellElsewhere tells each connected author which of its pictures those are, if that has changed. The function gives a
// session's writes that are stamped and not safe.
func (l *Large) TellElsewhere(pending func(*clients.Session) event.Spans) {
	kept := l.Elsewhere()
	if len(kept) == 0 && !l.toldElsewhere {
		return
	}
	l.toldElsewhere = len(kept) > 0
	for c := range l.accounts.clients.Online {
		told := l.elsewhereTold.Of(c)
		if its := kept.Intersect(pending(c)); !slices.Equal(its, *told) {
			*told = its
			l.lanes.Add(c, delivery.Prompt, delivery.Ready(&wire.KeptElsewhere{Positions: its}))
		}
	}
}
