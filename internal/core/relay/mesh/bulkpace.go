package mesh

import (
	"slices"
	"time"
)

const (
	// Batches of backlogs and pictures that go early may be awaited for one part in so many of the time.
	bulkTimePart = 4
	// A hub that has had none to send may save up this much of that time, which is a few pictures' worth.
	mostBulkCredit = time.Second
)

// A bulkPace lets backlogs and pictures go ahead of the hub's timer where the channel is quick. One such batch is on the air
// at a time, and the time until it is answered is charged for it. So a slow or busy channel gets no more than the timer gives.
// Its times are by Mesh.running.
type bulkPace struct {
	awaited bool
	at      time.Duration // when the spent time was last worked out
	spent   time.Duration
}

// account brings the spent time up to date, given whether any holder has still to answer.
func (p *bulkPace) account(now time.Duration, owed bool) {
	passed := now - p.at
	if p.awaited {
		p.spent += passed
	}
	p.spent = min(max(0, p.spent-passed/bulkTimePart), 2*mostBulkCredit)
	p.at, p.awaited = now, p.awaited && owed
}

// bulkMayGoEarly reports whether some is waiting, and the channel has carried all that went before.
func (m *Mesh) bulkMayGoEarly() bool {
	h := &m.hub
	if len(h.bulk) == 0 && !h.pace.awaited {
		return false
	}
	owed := slices.ContainsFunc(h.members, func(l *link) bool { return l.seat.owes && !l.seat.late })
	h.pace.account(m.running, owed)
	// Members send as fast as they are answered, so a hub that went on would cut them off for its own haste.
	nearItsRate := func(l *link) bool { return l.paidUntil-m.now > burstFor/2 }
	return len(h.bulk) > 0 && !owed && h.pace.spent < mostBulkCredit && !m.congested() && !slices.ContainsFunc(h.members, nearItsRate)
}
