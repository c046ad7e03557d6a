package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// disclaims reports whether a standing tells its reader that a device's writes may be absent. Only its words count:
// an exception for one phone excuses no other, and nor does what the server knows and leaves unsaid.
func (l *leader) disclaims(standing server.Standing, d *device) bool {
	says := func(words string) bool {
		return slices.ContainsFunc(standing.Except, func(exception string) bool { return strings.Contains(exception, words) })
	}
	if _, listed := l.core.Roster().Member(d.id); !listed {
		return len(standing.Unheard) > 0 || says("any phone ") || says("lost records of the roster") || says("phone "+d.name+",")
	}
	return slices.ContainsFunc(l.core.Roster().Members(), func(m roster.Member) bool {
		return m.Phone == d.id && (slices.Contains(standing.Unheard, m.Label) || says("phone "+m.Label+","))
	})
}

// vouchesFor reports whether a server that does not disclaim a device owes all that it holds.
// It does unless one of the limits in promise 4 applies. Being revoked, written off or unknown is none of them.
func (l *leader) vouchesFor(d *device) bool {
	w := l.world
	_, listed := l.core.Roster().Member(d.id)
	switch {
	case w.copied[d.id]:
		return d.heardBy == l && w.forgotNothing(d.id) && !l.mistakes(d)
	case listed:
		return true
	}
	return !w.onWord && len(w.stolen) == 0 && len(w.forgetful) < event.SafeCopies
}

// forgotNothing reports whether every device with a phone's key still has its list of boots.
func (w *World) forgotNothing(id event.PhoneID) bool {
	return !slices.ContainsFunc(w.phones, func(d *device) bool { return d.id == id && len(d.disk.rotten) > 0 })
}

// mistakes reports whether the server has heard another device with this one's key, in the boot in which that was
// copied. It cannot tell the copy's arrival from a restart of a phone that had handed over everything.
func (l *leader) mistakes(d *device) bool {
	devices := slices.Concat(l.world.phones, l.world.wiped)
	return slices.ContainsFunc(devices, func(other *device) bool { return other != d && other.id == d.id && other.heardAsImagedBy == l })
}

// early reports whether the phone joined before the site's founding, with no witness.
func (d *device) early() bool { return d.app.engine.Status().Self.Early }

func (d *device) noteHeard() {
	switch k := d.app.link; {
	case k == nil || !k.welcomed:
	case d.app == d.imaged:
		d.heardAsImagedBy = k.leader
	default:
		d.heardBy = k.leader
		d.heardAsImagedBy = nil
	}
}

// harm notes that a phone can no longer be relied on to bear witness.
func (d *device) harm() {
	d.world.harmed = true
	d.world.forgetful[d.id] = true
}

// clone copies the phone's folder to a new device, which takes the next number, and starts on the given side.
func (d *device) clone(l line) {
	w := d.world
	image := line{options: map[string]string{"image": "clone", "copy_of": fmt.Sprint(slices.Index(w.phones, d))}}
	second := w.newDevice("clone", d.ward, w.root.Key())
	second.side = l.number("side", 0)
	w.phones = append(w.phones, second)
	if d.app != nil && d.joined != 0 {
		d.backUp(image)
		second.restore(image)
	} else {
		second.lose()
	}
}

// rotRoster damages one piece of the roster, and leaves no trace of that, as after a compaction.
func (d *disk) rotRoster() {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(d.List())), func(key string) bool { return !strings.HasPrefix(key, rosterKeys) })
	if len(keys) > 0 && d.full == 0 {
		d.Store.Put(keys[d.world.dice.IntN(len(keys))], nil)
		d.world.record.Fail(d.Sync())
	}
}

func (m *machine) rotRoster(line) {
	if m.disk != nil && !m.running() {
		m.world.rotted = true
		m.disk.rotRoster()
	}
}

func (w *World) confirmRoster(line) {
	w.onWord = true
	w.asOperator(func(chief *leader) error { return chief.core.ConfirmRoster() })
}

// confirmIfAsked does as the status says, once every phone has had time to come and one still cannot join.
func (w *World) confirmIfAsked(chief *leader) {
	waiting := slices.ContainsFunc(w.living(), func(d *device) bool { return d.joined == 0 })
	if !waiting || w.now-max(chief.opened, w.healed) < patience/6 {
		return
	}
	asks := func(exception string) bool { return strings.Contains(exception, "confirm-roster") }
	if !slices.ContainsFunc(chief.committed().Snapshot().Standing().Except, asks) {
		return
	}
	if slices.ContainsFunc(w.members(chief), (*device).provesRoster) && !w.harmed && !w.rotted {
		w.record.Fail(fmt.Errorf("%w: the operator is asked to confirm a roster that a phone in reach can prove", check.ErrWaited))
	}
	w.confirmRoster(line{})
}

// provesRoster reports whether the phone's roster is unbroken since the founding.
func (d *device) provesRoster() bool {
	known := d.app.engine.Roster()
	awaited, _ := known.Lacking()
	return len(awaited) == 0 && known.Founded(nil)
}
