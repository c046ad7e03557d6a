package sim

import (
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"time"

	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// firstKit is what a story calls the kit with which its site was founded.
const firstKit = "first"

// A kit is one that a story has named.
type kit struct {
	root    trust.Secret
	issued  bool
	lineage trust.Lineage
	thiefs  bool // no phone may ever follow it
}

// kits is all that a story has named.
type kits struct {
	byName map[string]*kit
	inUse  *kit // the operator makes blank servers with this
	// mayDoubt is set if some phone had been harmed by the time of a change, so that the agreements may not convince it.
	mayDoubt bool
}

// kitNamed draws a kit the first time that it is named.
func (w *World) kitNamed(name string) *kit {
	if w.kits.byName[name] == nil {
		w.kits.byName[name] = &kit{root: must(trust.NewSecret(w.keys))}
	}
	return w.kits.byName[name]
}

func (w *World) kitOf(lineage trust.Lineage) *kit { return w.kits.byName[w.nameOfKit(lineage)] }

func (w *World) nameOfKit(lineage trust.Lineage) string {
	for name, k := range w.kits.byName {
		if k.root.Key() == lineage.Kit(w.root.Key()) {
			return name
		}
	}
	panic("nobody made that kit")
}

func (k *kit) code() trust.KitCode { return trust.CodeOfKit(k.root.Key()) }

func (w *World) newServer(k *kit) trust.Server {
	id := must(trust.NewServer(k.root, "simulated", epoch, w.keys))
	if k.lineage != "" {
		return id.OfLaterKit(w.root.Key(), k.lineage)
	}
	return id
}

// handoverKeys is those that a server of a kit has. Only holders and changes of kit use them here.
func (w *World) handoverKeys(lineage trust.Lineage) (keys []*ecdh.PrivateKey) {
	for n := lineage.Changes(); n >= 0 && (w.native != "" || lineage != ""); n-- {
		keys = append(keys, must(w.kitOf(lineage.First(n)).root.X25519()))
	}
	return keys
}

func (w *World) everyHandoverKey() (keys []*ecdh.PrivateKey) {
	for _, k := range w.kits.byName {
		keys = append(keys, must(k.root.X25519()))
	}
	return keys
}

func (d *device) agreeTo(k *kit) {
	d.world.logf("%s agrees to a kit: %v", d.name, d.app.engine.AgreeToKit(k.code()))
	d.app.fed()
}

// showRoster gives another phone this one's roster, as a peer does while there is no server.
func (d *device) showRoster(l line) {
	for _, other := range d.world.selected(l.options["to"]) {
		d.world.record.Fail(other.app.engine.LearnRoster(d.app.engine.Roster().Beyond(other.app.engine.Roster().Vector())))
		other.app.hangUp()
		other.app.fed()
	}
}

// issueKit has the server vouch for a kit, if enough phones have agreed. It reports whether they have.
func (m *machine) issueKit(k *kit) bool {
	if m.leader == nil || m.leader.paused > 0 || m.leader.core.PollKit(k.code()).Shortfall() != nil {
		return false
	}
	if !k.issued {
		k.issued = true
		k.lineage = m.id.Vouch(k.root.Key())
	}
	return true
}

// takeUpKit restarts the server as one of a new kit, on the same disk.
func (m *machine) takeUpKit(k *kit) {
	if own := m.id.Cert.Lineage; m.issueKit(k) && k.lineage != own && k.lineage.Extends(own) {
		m.restartWith(k)
	}
}

// restartWith starts the server again with a kit, which makes it a new key. It keeps its disk.
func (m *machine) restartWith(k *kit) {
	m.stop(false)
	_ = m.disk.Sync() // what a full disk does not take is lost, as at any stop
	m.disk.crash()
	m.id = m.world.newServer(k)
	m.fileCache = memstore.NewFileCache()
	m.start()
}

// giveSparesTheKit restarts each spare of an earlier kit with the chief's, as the manual says. Until then the chief
// refuses that spare and all that it holds, even if the change of kit is not finished.
func (w *World) giveSparesTheKit(chief *leader) {
	newest := chief.machine.id.Cert.Lineage
	for _, m := range w.machines {
		if own := m.id.Cert.Lineage; m.spare != nil && own != newest && newest.Extends(own) {
			m.restartWith(w.kitOf(newest))
		}
	}
}

// finishKitChange ends the kits before the server's own.
func (m *machine) finishKitChange(k *kit) {
	w, l := m.world, m.leader
	if l == nil || l.paused > 0 {
		return
	}
	err := l.core.ChangeKit(k.root)
	w.logf("the operator is answered: %v", err)
	l.fed()
	if err != nil {
		return
	}
	w.reach(KitChanged)
	w.kits.inUse = k
	w.kits.mayDoubt = w.kits.mayDoubt || len(w.forgetful) > 0 || l.core.Roster().Phones() < l.core.Roster().Size()
	w.harmed = true
	for _, other := range l.core.Roster().Servers() {
		w.stolen[other.Key] = l.core.Roster().ServerRevoked(other.Key)
	}
	for _, other := range w.machines {
		w.stolen[other.id.Cert.Key] = l.core.Roster().Refuses(other.id.Cert)
	}
}

// kitStep makes a story's step of one step of a change. It happens at the server that the line names, or else at the chief.
func kitStep(do func(*machine, *kit)) func(*World, line) {
	return func(w *World, l line) {
		k := w.kitNamed(l.options["kit"])
		if l.subject != "" {
			do(w.machine(l.subject), k)
		} else if chief := w.chief(); chief != nil {
			do(chief.machine, k)
		}
	}
}

// checkKit watches what a phone says to a server. It must not follow a thief's kit, or talk to one that it knows is replaced.
func (k *link) checkKit(data []byte) {
	follows := k.client.engine.Roster().Kit()
	switch {
	case follows == "" || k.client.stranger:
	case k.world.kitOf(follows).thiefs:
		k.world.record.Fail(fmt.Errorf("%w: %s follows a thief's kit", check.ErrStranger, k.client.name))
	case data[0] == proofKind && !k.leader.machine.id.Cert.Lineage.Extends(k.followedAtDial) && k.client.engine.KitAgreed() == nil:
		k.world.record.Fail(fmt.Errorf("%w: %s answers %s, whose kit it knows to be replaced", check.ErrStranger, k.client.name, k.leader.machine.name))
	}
}

// followKit demands that every phone follows the kit that is in force on the chief. If the agreements may not convince
// a phone, the operator types the code on it, as the manual says.
func (w *World) followKit() error {
	if !w.reached[KitChanged] {
		return nil
	}
	chief, err := w.operate()
	if err != nil {
		return err
	}
	known := chief.core.Roster()
	for _, d := range w.living() {
		if member, _ := known.Member(d.id); !member.Revoked && d.app.engine.Roster().Kit() != known.Kit() {
			if w.kits.mayDoubt {
				d.agreeTo(w.kitOf(known.Kit()))
			}
			return fmt.Errorf("%w: %s does not follow the site's kit", check.ErrStranger, d.name)
		}
	}
	return nil
}

// kitSequel draws, for some seeds, changes of kit that the site makes once it has recovered. The server may be lost
// between any two steps, and the operator then makes the steps again.
func kitSequel(seed uint64, phones int) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 213)), phones: phones}
	if a.IntN(6) > 0 {
		return ""
	}
	for n := range pick(a, 1, 1, 2) {
		name := fmt.Sprint("new", n)
		a.say("site_recovers")
		a.mishaps(a.IntN(3))
		a.say("phone_agrees %s kit=%s\nwait 2s", pick(a, "all", fmt.Sprintf("1-%d", phones-1), "0-2"), name)
		a.say("phone_offline %d for=%s", a.one(), 3*a.while())
		for range 2 {
			for _, step := range []string{"kit_issued", "kit_taken_up", "kit_finished"} {
				a.say("%s kit=%s\nwait %s", step, name, a.between(500*time.Millisecond, 40*time.Second))
				a.mishaps(a.IntN(3))
				if a.IntN(6) == 0 {
					a.say("leader_restarts disk=%s kit=%s\nwait %s", pick(a, "own", "blank"), name, a.while())
				}
			}
		}
	}
	return a.story.String()
}
