package sim

import (
	"fmt"
	"slices"

	"lifeboat/internal/clinic/wardscope"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

var scopes = map[string]phone.Scope{"ward": wardscope.Keep, "touched": phone.Touched}

// phoneSteps happen to each selected phone that is not lost.
var phoneSteps = map[scenario.Action]func(*device, line){
	"write":                      (*device).writeSome,
	"double_tap":                 (*device).writeAgain,
	"sync":                       func(d *device, _ line) { d.app.engine.Sync(d.world.clock(d.offset)) },
	scenario.ChartReads:          func(d *device, _ line) { d.app.engine.Ask(&wire.AskChart{Entity: d.world.anyEntity()}) },
	"app_opens":                  (*device).openApp,
	"retention":                  (*device).retain,
	scenario.DropReplies:         (*device).dropReplies,
	scenario.PhoneAsleep:         func(d *device, l line) { d.world.lasting(l, func(by int) { d.asleep += by }) },
	scenario.PhoneOffline:        func(d *device, l line) { d.world.lasting(l, func(by int) { d.offline += by }) },
	scenario.PhoneBlackholed:     func(d *device, l line) { d.world.lasting(l, func(by int) { d.blackholed += by }) },
	"phone_garbled":              func(d *device, l line) { d.world.lasting(l, func(by int) { d.garbled += by; d.hangUp() }) },
	"phone_pocketed":             (*device).pocket,
	"phone_paused":               (*device).freeze,
	scenario.PhoneFrozen:         (*device).freeze,
	"phone_disk_slow":            func(d *device, l line) { d.disk.slow(l) },
	scenario.PhoneChangesSide:    func(d *device, l line) { d.side = l.number("side", 0) },
	scenario.PhoneRoams:          (*device).roam,
	scenario.PhoneClock:          func(d *device, l line) { d.offset = d.world.noteClock(l.duration("offset", 0), true) },
	scenario.PhonePowerCut:       func(d *device, _ line) { d.cutPower() },
	scenario.PhoneLost:           func(d *device, _ line) { d.world.harmed = true; d.lose() },
	scenario.PhoneWiped:          (*device).wipe,
	scenario.PhoneBackup:         (*device).backUp,
	scenario.PhoneRestored:       (*device).restore,
	scenario.PhoneCorrupted:      func(d *device, l line) { d.harm(); d.disk.corrupt(l) },
	"phone_roster_rots":          func(d *device, _ line) { d.harm(); d.disk.rotRoster(); d.cutPower() },
	"phone_sends_file":           (*device).sendFile,
	"phone_saves_file":           (*device).saveFile,
	"phone_reads_fail":           func(d *device, l line) { d.disk.failReads(l) },
	"phone_budget_cut":           (*device).cutBudget,
	"phone_agrees":               func(d *device, l line) { d.agreeTo(d.world.kitNamed(l.options["kit"])) },
	"thief_changes_kit":          (*device).takeThiefsKit,
	"thief_revokes_server":       (*device).takeThiefsRevocation,
	"thief_opens_last_term":      (*device).takeThiefsLastTerm,
	"phone_shows_roster":         (*device).showRoster,
	"phone_forges":               (*device).forge,
	"phone_forges_symbols":       (*device).spoilShares,
	"phone_symbols_rot":          (*device).spoilShares,
	scenario.PhoneStorageSqueeze: (*device).squeeze,
}

// operatorSteps apply to lost phones too.
var operatorSteps = map[scenario.Action]func(*device, line){
	"phone_cloned":             (*device).clone,
	scenario.OperatorWritesOff: (*device).writeOff,
	"operator_moves":           (*device).changeWard,
	"operator_gives_role":      (*device).changeRole,
	"operator_retires":         (*device).retire,
	"operator_revokes":         (*device).revoke,
}

func (d *device) roam(l line) {
	d.slowBy, d.kbit = l.duration("latency", 0), l.number("kbit", 0)
	d.hangUp()
}

func (d *device) hangUp() {
	if d.app != nil {
		d.app.hangUp()
	}
}

// freeze stops the app and leaves its sockets open, as a phone in a pocket does.
func (d *device) freeze(l line) { d.world.lasting(l, d.app.pause) }

func (d *device) writeSome(l line) {
	for range l.number("n", 1) {
		content := d.world.compose(l.number("bytes", 20))
		if n := l.number("patient", -1); n >= 0 {
			content.Entities = []event.Entity{entity(n)}
		}
		d.write(content)
	}
}

func (d *device) writeAgain(line) {
	if d.lastForm.Form != "" {
		d.write(d.lastForm)
	}
}

// retain restarts the app with a policy.
func (d *device) retain(l line) {
	d.cfg.MaxAge = l.duration("max_age", 0)
	d.cfg.Scope = scopes[l.options["scope"]]
	d.cfg.Strict = l.options["strict"] != "no"
	d.cfg.KeepAll = l.options["keep_all"] == "yes"
	d.setBudget(l.number("budget", 0))
	d.hangUp()
	d.cutPower()
}

func (d *device) squeeze(l line) {
	d.setBudget(l.number("budget", 1))
	d.app.engine.SetBudget(d.cfg.Budget)
}

// dropReplies loses what was held up when it ends, by ending the connection.
func (d *device) dropReplies(l line) {
	d.world.lasting(l, func(by int) {
		d.deaf += by
		if by < 0 {
			d.hangUp()
		}
	})
}

func (d *device) wipe(line) {
	d.world.harmed = true
	d.lose()
	d.world.join(slices.Index(d.world.phones, d))
}

func (d *device) imageName(l line) string {
	return fmt.Sprint(l.options["image"], "/", l.number("copy_of", slices.Index(d.world.phones, d)))
}

func (d *device) backUp(l line) {
	if d.joined != 0 {
		d.imaged = d.app
		d.heardBy = nil
		img := d.disk.backUp()
		img.device = *d
		d.world.images[d.imageName(l)] = img
	}
}

// restore overwrites the phone with its own image, or with another phone's, which makes it a clone.
func (d *device) restore(l line) {
	w := d.world
	img := w.images[d.imageName(l)]
	if img == nil {
		return
	}
	d.lose()
	w.copied[img.device.id] = true
	img.device.harm()
	d.heardBy = nil
	d.id = img.device.id
	d.joined = img.device.joined
	d.lastForm = event.Write{}
	d.name = img.device.name
	d.written = img.device.written
	d.disk = w.diskFrom(img, d.name, d.id)
	d.boot()
}

// forge edits a body in one of the phone's pages, and seals the result with a key of its own.
func (d *device) forge(line) {
	w := d.world
	d.hangUp()
	d.stop()
	d.disk.crash()
	runs := runstore.Open(d.disk.Store)
	if items := runs.Items(); len(items) > 0 {
		it := items[w.dice.IntN(len(items))]
		if entries := slices.Clone(w.library.byKey[it.Key]); len(entries) > 0 && entries[0].Body != nil && it.Parts.Has(run.Whole) {
			if n := slices.IndexFunc(entries[1:], func(e event.Entry) bool { return e.Body == nil }); n >= 0 {
				entries = entries[:n+1] // it cannot seal a large body that its page leaves out
			}
			entries[0].Body = []byte(`{"forged":true}`)
			forged := run.Signer{Term: it.Signer, Secret: must(trust.NewSecret(w.keys))}.Seal(entries, run.Page, codec.Best)
			w.library.forged[forged.Seal.ID()] = true
			d.forged = d.forged.Union(event.Spans{forged.Seal.Span()})
			w.harmed = true
			d.disk.truth.Forges = true
			w.choosy = true
			for _, old := range slices.Clone(runs.InPage(it.Span.Page())) {
				d.disk.truth.Rot(old.Key)
				runs.Remove(old)
			}
			_, _, err := runs.Add(forged)
			w.record.Fail(err)
			w.record.Fail(d.disk.Sync())
		}
	}
	d.boot()
}

func (d *device) writeOff(l line) {
	d.harm()
	d.world.asOperator(func(chief *leader) error { return chief.core.WriteOffPhone(d.name, l.options["undo"] == "") })
}

func (d *device) retire(line) {
	d.world.asOperator(func(chief *leader) error { return chief.core.Retire(d.name) })
}

func (d *device) revoke(line) {
	d.harm()
	d.world.asOperator(func(chief *leader) error { return chief.core.Revoke(d.name) })
}
