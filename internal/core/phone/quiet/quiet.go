// Package quiet decides when a phone in a pocket may sleep, and when it must wake.
//
// A pocketed phone makes a round about once in each period: it looks for its server, hands over its writes and syncs.
// If it finds no server it looks for a hub instead, and takes a turn as a holder. These invariants hold:
//
//  1. A phone that is in use or charging is awake.
//  2. A phone that has a network is awake while a write of its own has no copies.
//  3. A phone sleeps only at the end of a round, and a round does not end while a rebuild needs the phone.
//  4. No sleep is longer than 1.1 periods, however the calendar is changed.
//
// Sleeping is never needed for safety: to the rest of the site it looks like any other loss of signal.
package quiet

import (
	"time"

	"lifeboat/internal/model/clock"
)

const (
	// searchFor is how long a round lasts if nothing answers. It covers the standbys' addresses and a search by mDNS.
	searchFor = 5 * time.Second
	// turnFor is the longest that a round goes on for other phones' sake, or for a handshake.
	turnFor = 30 * time.Second
	// syncWithin is the longest that a round waits for a server that has nothing to fetch from the phone.
	syncWithin = time.Minute
	// A server that is short of phones keeps those that it has for this many periods after the shortfall last changed.
	// Every phone that can wake has woken by then.
	shortfallPeriods = 2
)

// Device is what only the platform knows.
type Device struct {
	InUse      bool // the screen is on
	Charging   bool
	BatteryLow bool
	Offline    bool // it has no network at all
}

// Pocketed reports whether the platform would suspend the device if nothing kept it awake.
func (d Device) Pocketed() bool { return !d.InUse && !d.Charging }

// Facts is how the phone's engine stands.
type Facts struct {
	Uncopied   bool // a write of its own is neither safe nor copied
	Answered   bool // something has just answered at a server's address
	Linked     bool // a server of the site has admitted the phone
	Busy       bool // a transfer to or from that server is under way
	Synced     bool // no sync is due, and the server has said how the site stands since the last one
	Rebuilding bool // so the server says
	WaitingFor int  // how many more phones the server needs for its rebuild
	Helping    bool // it is meeting a hub, or is holding or passing on other phones' writes
}

// A Reason is why a phone is awake.
type Reason string

// The reasons, from the strongest.
const (
	InUse    Reason = "in use"
	Charging Reason = "charging"
	Uncopied Reason = "a write has no copies"
	Rebuild  Reason = "a rebuild needs it"
	Syncing  Reason = "syncing"
	Holding  Reason = "holding for other phones"
	Looking  Reason = "looking for the site"
)

// A Decision says whether the phone may sleep. The zero value keeps it awake.
type Decision struct {
	Sleep  time.Duration // how long it may sleep, from now
	Reason Reason        // why it may not
}

// Asleep reports whether the phone may sleep.
func (d Decision) Asleep() bool { return d.Sleep > 0 }

type phase int

const (
	held phase = iota // a round is due as soon as nothing else keeps the phone awake
	inRound
	asleep
)

// A Timer makes one phone's decisions.
type Timer struct {
	period time.Duration
	sleep  time.Duration // the length of each of this phone's sleeps
	device Device

	phase       phase
	roundBegan  time.Duration
	fellAsleep  int64 // by the calendar, because a monotonic clock may stand still while a device is suspended
	unattended  bool
	shortfall   int
	shortfallAt time.Duration
}

// NewTimer starts with a round. The seed picks a sleep of between 0.9 and 1.1 periods, so that phones which fell asleep
// together, as after a rebuild, drift apart.
func NewTimer(period time.Duration, seed uint64) *Timer {
	const steps = 1000
	return &Timer{period: period, sleep: period*9/10 + period/5/steps*time.Duration(seed%steps)}
}

// SetDevice takes the platform's news. A phone that has just found a network makes a round at once.
func (t *Timer) SetDevice(d Device) {
	if t.device.Offline && !d.Offline {
		t.Wake()
	}
	t.device = d
	t.unattended = t.unattended && d.Pocketed()
}

// Wake ends a sleep early.
func (t *Timer) Wake() {
	if t.phase == asleep {
		t.phase = held
	}
}

// InRound reports whether a round is under way.
func (t *Timer) InRound() bool { return t.phase == inRound }

// Unattended reports whether the phone has slept since it was last in use or charging. A sync then shows that the
// platform really lets it wake and use the network.
func (t *Timer) Unattended() bool { return t.unattended }

// Decide says what the phone should do now. If a round has just begun, the caller must ask for a sync.
func (t *Timer) Decide(now clock.Now, f Facts) (d Decision, roundBegins bool) {
	elapsed := now.Mono + now.Skipped
	if reason := t.reasonToHold(f); reason != "" {
		t.phase = held
		return Decision{Reason: reason}, false
	}
	if t.phase == inRound {
		if reason := t.reasonToGoOn(elapsed, f); reason != "" {
			return Decision{Reason: reason}, false
		}
		t.phase, t.fellAsleep, t.unattended = asleep, now.Wall, true
	}
	slept := time.Duration(now.Wall-t.fellAsleep) * time.Millisecond
	if t.phase == asleep && 0 <= slept && slept < t.sleep {
		return Decision{Sleep: t.sleep - slept}, false
	}
	t.phase, t.roundBegan = inRound, elapsed
	return Decision{Reason: Looking}, true
}

func (t *Timer) reasonToHold(f Facts) Reason {
	switch {
	case t.device.InUse:
		return InUse
	case t.device.Charging:
		return Charging
	case f.Uncopied && !t.device.Offline:
		return Uncopied
	}
	return ""
}

// reasonToGoOn is empty once the round is over.
func (t *Timer) reasonToGoOn(now time.Duration, f Facts) Reason {
	if f.WaitingFor > 0 && f.WaitingFor != t.shortfall || f.Rebuilding {
		t.shortfall, t.shortfallAt = f.WaitingFor, now
	}
	switch age := now - t.roundBegan; {
	case t.device.Offline:
		return ""
	case f.Rebuilding, f.WaitingFor > 0 && now-t.shortfallAt < shortfallPeriods*t.period:
		t.roundBegan = now // if this server dies too, the phone looks for it afresh
		return Rebuild
	case f.Busy, f.Linked && !f.Synced && age < syncWithin:
		return Syncing
	case f.Helping && age < turnFor:
		return Holding
	case !f.Linked && (age < searchFor || f.Answered && age < turnFor):
		return Looking
	}
	return ""
}
