package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/core/server"
)

// pocket has the phone run the quiet mode with its screen off, for a while.
func (d *device) pocket(l line) {
	d.hasQuietMode = true
	d.world.lasting(l, func(by int) { d.pocketed += by })
}

// tendPocket does what a shell does: it tells the engine about the device, after each restart too.
func (d *device) tendPocket() {
	if d.hasQuietMode {
		d.app.engine.SetDevice(quiet.Device{InUse: d.pocketed == 0, Offline: d.offline > 0})
		d.app.toldOffline = d.offline > 0
	}
}

// sleeps reports whether the phone has been put to sleep, or has decided to sleep.
func (d *device) sleeps() bool { return d.asleep > 0 || d.app.engine.Quiet().Asleep() }

// checkSleep follows each Drain. A phone that has a network must not sleep while it has the only copy of a write.
func (c *client) checkSleep() {
	if !c.engine.Quiet().Asleep() {
		return
	}
	c.world.reach(SleptInPocket)
	if s := c.engine.Status(); s.Copied < s.Local+s.Stamped && !c.toldOffline && !s.Self.Revoked {
		c.world.record.Fail(fmt.Errorf("%s sleeps with %d writes that have no copies", c.name, s.Local+s.Stamped-s.Copied))
	}
}

// withPockets puts some phones in pockets, in one story in four. It has dice of its own, so the rest of a seed's story is
// the same with or without.
func withPockets(story string, seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 185))}
	if a.IntN(4) > 0 {
		return story
	}
	lines := slices.Collect(strings.Lines(story))
	a.phones = settingsOf(parseLine(lines[0])).founders
	for range 1 + a.IntN(3) {
		step := fmt.Sprintf("phone_pocketed %s for=%s\n", a.some(), a.between(5*time.Second, 2*time.Minute))
		lines = slices.Insert(lines, 1+a.IntN(len(lines)), step)
	}
	return strings.Join(lines, "")
}

// copiedLocked counts the phones that a server says have copied while locked.
func copiedLocked(status server.Status) (phones int) {
	for _, p := range status.Phones {
		if !p.CopiedLocked.IsZero() {
			phones++
		}
	}
	return phones
}
