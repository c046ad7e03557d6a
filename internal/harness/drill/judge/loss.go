package judge

import (
	"slices"

	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

// A holding says where a write's body is, among the surviving phones.
type holding struct {
	copies    int32 // how many phones must be lost for it to be gone, counted no further than a safe write needs
	inHistory int32 // the part of those that have it at a position, plainly or as symbols
	waiting   int32 // the other enrolments that have it, in an outbox or as a carried copy
	reachable bool
}

// anywhere reports whether the write can still be had from the surviving phones.
func (h holding) anywhere() bool { return h.copies+h.waiting > 0 }

// checkLosses is the promise that nothing is lost, and that a copied or safe write really has its copies.
func (t *trial) checkLosses() {
	held := t.holdings()
	for n := number(1); int(n) < len(t.Writes); n++ {
		w := &t.Writes[n]
		if w.Local {
			t.Written++
		}
		if w.Local && !t.recovered(n) && !held[n].anywhere() {
			t.LostForGood++
			t.LostLines = append(t.LostLines, w.Line)
		}
		since := t.Losses - w.Losses
		if why := t.owed(n, held[n]); why != "" {
			t.fault(&t.Lost, "line %d, by phone %d, is not in the export, though %s (last told: %s)", w.Line, w.Phone, why, w.Position)
		} else if w.Safe && t.Custody && held[n].copies+since < event.SafeCopies {
			t.fault(&t.FalseClaims, "line %d, at %s, was called safe, but is on %d phones with %d lost", w.Line, w.Position, held[n].copies, since)
		} else if holders := held[n].inHistory + held[n].waiting; w.Copied && t.Custody && holders+since < event.SafeCopies {
			t.fault(&t.FalseClaims, "line %d, by phone %d, was called copied, but is on %d phones with %d lost", w.Line, w.Phone, holders, since)
		}
	}
}

// owed says why an absent write should have been recovered, or returns "" if nothing is owed.
func (t *trial) owed(n number, h holding) string {
	switch w := &t.Writes[n]; {
	case t.recovered(n):
	case h.reachable:
		return "reachable phones hold it, or the server said that it had fetched it"
	case slices.Contains(t.Durable, w.Position.Term):
		return "it was stamped on a disk that the server still has"
	case h.copies > 0: // it waits on a phone that has not come
	case w.Local && !w.Safe && t.intact(w) && t.survives(w.Phone):
		return "it was never safe, and its phone lives"
	case w.Safe && t.Custody && t.Losses-w.Losses < event.SafeCopies:
		return "it was safe, and at most two phones were lost"
	case h.anywhere(): // its author is gone, and a holder has not come
	case w.Copied && t.Custody && t.Losses-w.Losses < event.SafeCopies:
		return "it was copied, and at most two phones were lost"
	}
	return ""
}

func (t *trial) survives(phone int32) bool {
	return slices.ContainsFunc(t.Disks, func(d Disk) bool { return d.Phone == int(phone) })
}

func (t *trial) holdings() []holding {
	held := make([]holding, len(t.Writes))
	for _, d := range t.Disks {
		for _, id := range d.Outbox {
			held[t.find(id)].copies++
		}
	}
	for _, n := range t.Stamps.within(t.reachable.Bodies.Union(t.Fetched)) {
		held[n].reachable = true
	}
	all := t.held(func(Disk) bool { return true })
	for losses := range event.SafeCopies {
		for _, n := range t.Stamps.within(pool.Recover(all, losses).Bodies) {
			held[n].copies++
			held[n].inHistory++
		}
	}
	t.countCopied(held)
	return held
}
