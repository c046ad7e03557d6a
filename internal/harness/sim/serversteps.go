package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// serverSteps happen to one server. A step that does not apply, such as the death of a dead one, does nothing.
var serverSteps = map[scenario.Action]func(*machine, line){
	scenario.ServerStarts:     (*machine).startStep,
	"standby_prepared":        (*machine).prepareStandby,
	scenario.ServerDies:       (*machine).dieStep,
	scenario.ServerBackup:     (*machine).backUp,
	scenario.ServerDiskFull:   (*machine).fillDisk,
	"server_disk_slow":        (*machine).slowDisk,
	"server_paused":           (*machine).pause,
	"server_reads_fail":       (*machine).failReads,
	"server_corrupted":        (*machine).corrupt,
	"server_changes_side":     func(m *machine, l line) { m.side = l.number("side", 0) },
	"server_roams":            func(m *machine, l line) { m.kbit = l.number("kbit", 0) },
	"operator_revokes_server": (*machine).revoke,
	"outside_write_to":        (*machine).takeOutsideWrite,
	"server_roster_rots":      (*machine).rotRoster,
	"server_out_of_reach":     (*machine).outOfReach,
	"foreign_server":          (*machine).startForeign,
}

// siteSteps have no subject, but for the time of a wait.
var siteSteps = map[scenario.Action]func(*World, line){
	"wait":                     func(w *World, l line) { w.wait(must(time.ParseDuration(l.subject))) },
	"outside_write":            func(w *World, _ line) { w.outside = append(w.outside, &outsideWrite{Write: w.compose(20)}) },
	scenario.ChannelDown:       func(w *World, l line) { w.lasting(l, func(by int) { w.channelDown += by }) },
	scenario.ChannelDegraded:   (*World).degrade,
	"partition_heals":          func(w *World, _ line) { w.joinSides() },
	"faults_end":               func(w *World, _ line) { w.endFaults(); w.record.Fail(w.awaitDelivery()); w.calm = nil },
	"steady_writes":            (*World).writeSteadily,
	"site_recovers":            (*World).recoverStep,
	"leader_restarts":          (*World).restartLeader,
	"operator_saves_archive":   (*World).saveArchive,
	"operator_closes_mission":  (*World).closeMission,
	"staff_replaced":           (*World).replaceStaff,
	scenario.PhoneJoins:        (*World).joinStep,
	"operator_makes_token":     (*World).recordToken,
	"operator_revokes_token":   (*World).recordToken,
	"operator_cancels_slip":    (*World).cancelSlip,
	"kit_issued":               kitStep(func(m *machine, k *kit) { m.issueKit(k) }),
	"kit_taken_up":             kitStep((*machine).takeUpKit),
	"kit_finished":             kitStep((*machine).finishKitChange),
	"operator_sets":            (*World).set,
	"operator_accepts_review":  (*World).acceptReview,
	"operator_dismisses_acts":  (*World).dismissActs,
	"operator_confirms_roster": (*World).confirmRoster,
	scenario.ForeignPhones:     (*World).addStrangers,
	"operator_writes_off_gaps": (*World).writeOffGaps,
}

func (m *machine) startStep(l line) {
	if m.running() {
		return
	}
	w := m.world
	name, fromImage := strings.CutPrefix(l.options["disk"], "image:")
	switch img := w.images[name]; {
	case fromImage && img != nil:
		m.id = img.machine.id
		m.disk = w.diskFrom(img, m.name, 0)
		m.fileCache = img.fileCache.Clone()
	case name != "own" || m.disk == nil:
		k := w.kits.inUse
		if named := w.kits.byName[l.options["kit"]]; named != nil && named.issued {
			k = named
		}
		m.format(k)
	}
	m.offset = w.noteClock(l.duration("clock_offset", 0), false)
	w.skewed = w.skewed || m.offset != 0
	m.start()
}

// dieStep kills the server now, or once it has had so many more messages, which is how a rebuild is cut short.
func (m *machine) dieStep(l line) {
	die := func() { m.die(l.options["disk"] == "destroyed") }
	if n := l.number("after_messages", 0); n > 0 && m.leader != nil {
		m.leader.fuse = n
		m.leader.burnt = die
	} else if m.running() || m.waiting || m.retrying {
		die()
	}
}

func (m *machine) backUp(l line) {
	if m.disk != nil {
		img := m.disk.backUp()
		img.fileCache = m.fileCache.Clone()
		img.machine = *m
		m.world.images[l.options["image"]] = img
	}
}

func (m *machine) fillDisk(l line) {
	if d, fileCache := m.disk, m.fileCache; d != nil {
		m.world.lasting(l, func(by int) {
			d.setFull(by)
			fileCache.SetFull(d.full > 0)
		})
	}
}

func (m *machine) slowDisk(l line) {
	if m.disk != nil {
		m.disk.slow(l)
	}
}

func (m *machine) pause(l line) {
	if m.running() {
		m.world.lasting(l, m.life().pause)
	}
}

func (m *machine) corrupt(l line) {
	if m.disk != nil {
		m.world.rotted = true
		m.disk.corrupt(l)
		m.world.rottenFiles += l.number("records", 1) + len(m.fileCache.Corrupt(m.world.dice, l.number("cache", 1)))
	}
}

func (m *machine) revoke(line) {
	if m.id.Secret != nil {
		m.world.revokeServer(m.id.Cert.Key)
	}
}

func (w *World) revokeServer(key trust.Key) {
	w.asOperator(func(chief *leader) error {
		err := chief.core.RevokeServer(w.kits.inUse.root, key)
		if err == nil {
			w.stolen[key] = true
			w.harmed = true
		}
		return err
	})
}

// startForeign starts a server of another site, or one that shows this site's certificate without its key.
func (m *machine) startForeign(l line) {
	if w := m.world; !m.running() {
		m.format(&kit{root: must(trust.NewSecret(w.keys))})
		if l.options["cert"] == "copied" {
			m.id.Site = w.root.Key()
			m.id.Cert = w.machines[0].id.Cert
		}
		m.stranger = true
		m.lead(true)
	}
}

// addStrangers adds a phone of another site, one with a made-up invitation, a spare made with another kit, and a phone
// that claims to be an enrolled one.
func (w *World) addStrangers(line) {
	otherKit := must(trust.NewSecret(w.keys))
	for n, site := range []trust.Key{otherKit.Key(), w.root.Key(), w.root.Key(), w.root.Key()} {
		d := w.newDevice(fmt.Sprint("stranger-", len(w.visitors)), "", site)
		d.stranger = true
		d.boot()
		if n == 2 {
			id := must(trust.NewServer(otherKit, "other", epoch, w.keys))
			id.Site = site
			d.app.engine = must(phone.OpenMirror(d.disk, id, w.keys))
		}
		d.app.impostor = n == 3
		w.visitors = append(w.visitors, d)
	}
}

func (w *World) degrade(l line) {
	w.lasting(l, func(by int) { w.slowBy += time.Duration(by) * l.duration("latency", time.Second) })
}

func (w *World) joinSides() {
	for _, m := range w.machines {
		m.side = 0
	}
	for _, d := range w.phones {
		d.side = 0
	}
}

func (w *World) writeOffGaps(l line) {
	w.asOperator(func(chief *leader) error {
		return chief.core.WriteOffGap(chief.core.EveryPosition(), l.options["undo"] == "")
	})
}

func (w *World) acceptReview(line) {
	w.asOperator(func(chief *leader) error {
		var ids []event.ID
		for _, e := range chief.core.ForReview() {
			ids = append(ids, e.ID)
		}
		w.record.Accepted(ids)
		return chief.core.AcceptEvents(ids)
	})
}

func (w *World) joinStep(l line) {
	if d := w.join(len(w.phones)); l.number("budget", 0) > 0 {
		d.squeeze(l)
	}
}

// set changes the site's settings that the line's options name.
func (w *World) set(l line) {
	for _, name := range slices.Sorted(maps.Keys(l.options)) {
		w.asOperator(func(chief *leader) error { return chief.core.Set(name, l.options[name]) })
	}
}

// asOperator gives a command to the chief server, which may refuse it.
func (w *World) asOperator(command func(*leader) error) {
	if chief := w.chief(); chief != nil {
		w.logf("the operator is answered: %v", command(chief))
		chief.fed()
	}
}

// recoverStep makes every demand of a story's end, and lets the story go on.
func (w *World) recoverStep(line) {
	w.record.Fail(w.heal())
	w.calm = nil
	for _, d := range w.living() {
		d.offline = 0 // the last of those demands keeps them from the server
	}
}

// restartLeader kills whichever server leads, and starts it again.
func (w *World) restartLeader(l line) {
	if chief := w.chief(); chief != nil {
		chief.machine.die(l.options["disk"] == "blank")
		chief.machine.startStep(l)
	}
}
