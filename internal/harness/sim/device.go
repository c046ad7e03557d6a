package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A device is one phone.
type device struct {
	world *World
	name  string
	ward  string
	cfg   phone.Config
	id    event.PhoneID
	key   trust.Secret
	disk  *disk
	app   *client // nil once the phone is lost
	radio
	offset   time.Duration
	asleep   int
	network  int // how many times it has changed its address
	stranger bool
	joined   time.Duration // when its enrolment was done, or zero
	override bool
	// heardBy is the server that last admitted this very disk.
	heardBy  *leader
	imaged   *client // the boot in which it was last backed up; a copy of that looks like its next boot
	lastForm event.Write
	forged   event.Spans
	file     *handoverFile // saved, and not yet sent
	follower *follower     // nil until its app is opened
	// heardAsImagedBy is the server that has admitted it in that boot, and in no later one.
	heardAsImagedBy *leader

	hasQuietMode bool // it has been in a pocket
	pocketed     int

	written     int
	leastBudget int
	saved       savedNews
}

func (w *World) newDevice(name, ward string, site trust.Key) *device {
	d := &device{world: w, name: name, ward: ward}
	d.cfg = phone.Config{SyncPeriod: w.syncPeriod, SyncJitter: w.syncPeriod / 4, Recalls: [][]string{{"note", essentialKind}}, Random: w.keys}
	st := memstore.New()
	key := make([]byte, 32)
	must(w.keys.Read(key))
	d.key = must(trust.NewSecret(repeat(key)))
	d.id = roster.IDOf(d.key.Key())
	d.disk = w.newDisk(name, d.id, st)
	w.record.Fail(phone.Create(st, wire.Invitation{Site: site}, repeat(key)))
	w.record.Fail(st.Sync())
	return d
}

// repeat reads as the same bytes every time, so that the simulator knows the key that a phone will draw.
type repeat []byte

func (r repeat) Read(p []byte) (int, error) { return copy(p, r), nil }

// boot starts the app. A phone that has lost its identity to damage is lost.
func (d *device) boot() {
	engine, err := phone.Open(d.disk, d.cfg)
	if err != nil {
		d.world.logf("%s cannot start: %v", d.name, err)
		d.lose()
		if !d.world.harmed {
			d.world.record.Fail(err)
		}
		return
	}
	d.disk.cramped, d.saved.since = d.cramped, d.world.now
	d.app = d.world.newClient(d.name, engine, d.disk, &d.radio, &d.offset)
	d.app.stranger = d.stranger
	d.app.noteOutbox()
}

// cramped reports whether runs alone have passed the phone's least budget. Nothing else that it stores is an excuse.
func (d *device) cramped(runBytes int) bool { return d.leastBudget > 0 && runBytes > d.leastBudget }

// setBudget takes zero for the default, which no story fills.
func (d *device) setBudget(bytes int) {
	d.cfg.Budget = int64(bytes)
	d.world.choosy = true
	if bytes > 0 {
		d.leastBudget = min(bytes, cmp.Or(d.leastBudget, bytes))
	}
}

func (d *device) stop() {
	if d.app != nil {
		d.app.ended = true
		d.app.link = nil
		d.app = nil
	}
}

func (d *device) cutPower() {
	d.stop()
	d.disk.crash()
	d.boot()
}

func (d *device) lose() {
	d.stop()
	d.disk.truth.Destroy()
}

func (d *device) tick() {
	c := d.app
	w := d.world
	if c == nil {
		return
	}
	if c.paused > 0 {
		d.followSavedNewsInPause()
		return
	}
	if d.joined == 0 && c.engine.Status().Enrolled && !d.disk.Dirty() {
		d.joined = w.now
	}
	if c.engine.Needs().Retired {
		w.reach(PhoneRetired)
		d.disk.truth.CarriesOnly(nil)
		d.lose() // and no harm is noted, so the checkers excuse nothing for it
		return
	}
	d.followSavedNews()
	d.noteHeard()
	d.tendPocket()
	d.tendPeers()
	if d.offline > 0 || d.sleeps() && !c.engine.Status().Busy {
		c.hangUp()
	} else if c.link == nil {
		d.findServer()
	}
	if !c.ended {
		if d.follower != nil {
			d.followList()
		}
		c.tick()
	}
}

// findServer dials any server in reach, as discovery would.
func (d *device) findServer() {
	w := d.world
	found := slices.DeleteFunc(w.leaders(true), func(l *leader) bool { return !w.reaches(&d.radio, &l.machine.radio) })
	if len(found) == 0 {
		return
	}
	l := found[w.dice.IntN(len(found))]
	if d.app.refused && d.joined == 0 && !d.stranger && !l.machine.stranger && l.paused == 0 {
		d.takeInvitation(l)
	}
	if d.app != nil {
		d.app.dial(l)
	}
}

func (d *device) takeInvitation(l *leader) {
	if _, err := phone.SiteOf(d.disk); err != nil {
		d.cutPower()
		return
	}
	inv, err := l.core.Invite(d.name, d.ward, d.override)
	if err != nil || phone.Create(d.disk, inv, d.world.keys) != nil || d.disk.Sync() != nil {
		return // it is on the roster already, or will be invited again
	}
	d.stop()
	d.boot()
}

// join adds a phone, which asks the first server that it finds for an invitation.
func (w *World) join(number int) *device {
	d := w.newDevice(scenario.PhoneName(number), fmt.Sprint("ward-", number%w.wards), w.root.Key())
	if number < len(w.phones) {
		d.name = w.phones[number].name
		for slices.ContainsFunc(w.phones, func(other *device) bool { return other.name == d.name }) {
			d.name += "+"
		}
		w.wiped = append(w.wiped, w.phones[number])
		w.phones[number] = d
		d.disk.truth.Name = d.name
	} else {
		w.phones = append(w.phones, d)
	}
	d.boot()
	d.app.refused = true
	return d
}

func (d *device) write(content event.Write) {
	if d.app == nil || d.app.paused > 0 || d.joined == 0 || d.world.holders[d.id] {
		return
	}
	w := d.world
	d.app.act() // staff see any chart that has come
	id, err := d.app.engine.Write(w.clock(d.offset), d.app.withEdges(content))
	if errors.Is(err, phone.ErrRetired) || errors.Is(err, phone.ErrMayNotWrite) {
		return
	}
	w.record.Fail(err)
	if err == nil && !w.record.Repeats(d.disk.truth, content.Form, id) {
		stored, _ := d.app.engine.OwnWrite(id)
		w.record.Wrote(d.disk.truth, content.Form, event.Event{
			ID: id, After: stored.After, Time: d.app.engine.SiteTime(w.clock(d.offset)), Seen: stored.Seen, Fields: stored.Fields,
			Kind: content.Kind, Entities: content.Entities, Body: content.Body,
		})
	}
	d.lastForm = content
	d.written++
	d.app.fed()
}
