package sim

import (
	"fmt"
	"math"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// A thief has the site's first kit. He makes a server of it, draws a phone's roster, adds what he likes to that in a term of
// his own, and gives it to phones as any peer could.

// A forgery is the roster on a thief's server.
type forgery struct {
	*roster.Roster
	server trust.Server
	term   event.Term
}

// forgeFor opens a term. Whatever is recorded in one with the number 1 seems as old as the site.
func (d *device) forgeFor(number uint32) forgery {
	w := d.world
	w.harmed = true
	w.onWord = true // his roster is no proof of who the site's phones are
	f := forgery{Roster: roster.Load(memstore.New(), w.root.Key()), server: w.newServer(w.kitNamed(firstKit))}
	f.term = event.NewTerm(number, w.dice.Uint32()).WithPageSize(w.pageSize)
	w.stolen[f.server.Cert.Key] = true
	w.record.Fail(f.Merge(d.app.engine.Roster().Beyond(nil)))
	f.record(roster.Change{Open: &roster.Opening{Cert: f.server.Cert, Time: epoch}})
	return f
}

func (f forgery) record(change roster.Change) { must(0, f.Append(f.term, f.server.Secret, change)) }

func (d *device) take(f forgery) {
	d.world.logf("%s is given a forgery: %v", d.name, d.app.engine.LearnRoster(f.Beyond(d.app.engine.Roster().Vector())))
	d.app.hangUp() // its next handshake takes the records to its server
	d.app.fed()
}

// takeThiefsKit gives the phone a change of kit to which three phones of the thief's own have agreed, with any of the site's
// that he has stolen. Each signs twice.
func (d *device) takeThiefsKit(l line) {
	w := d.world
	f := d.forgeFor(1)
	k := w.kitNamed(fmt.Sprint("thief's ", len(w.kits.byName)))
	k.thiefs = true
	k.lineage = f.server.Vouch(k.root.Key())
	var signers []trust.Secret
	for range event.SafeCopies {
		key := must(trust.NewSecret(w.keys))
		signers = append(signers, key)
		f.record(roster.Change{Enrol: &roster.Enrolment{Key: key.Key(), Name: fmt.Sprint("thief-", roster.IDOf(key.Key())), Early: true}})
	}
	if stolen := l.options["with"]; stolen != "" {
		for _, taken := range w.selected(stolen) {
			signers = append(signers, taken.key)
		}
	}
	change := &roster.KitChange{Lineage: k.lineage, Roster: f.Vector()}
	for _, key := range slices.Repeat(signers, 2) {
		change.Agreements = append(change.Agreements, roster.Agree(key, w.root.Key(), k.code()))
	}
	change.Sign(k.root)
	f.record(roster.Change{KitChange: change})
	d.take(f)
}

// takeThiefsRevocation gives the phone the first kit's revocation of the chief server and of every phone. With that goes a
// copy of the site's own change of kit, altered to allow those records.
func (d *device) takeThiefsRevocation(line) {
	w := d.world
	f := d.forgeFor(1)
	revocation := &roster.Revocation{Key: w.chief().core.Key()}
	revocation.Sign(w.root)
	f.record(roster.Change{RevokeServer: revocation})
	for _, m := range slices.Clone(f.Members()) {
		f.record(roster.Change{Revoke: m.Phone})
	}
	for _, act := range f.KitChanges() {
		altered := *act.Change.KitChange
		altered.Roster = f.Vector()
		f.record(roster.Change{KitChange: &altered})
	}
	d.take(f)
}

// takeThiefsLastTerm gives the phone a term above which no other can be opened.
func (d *device) takeThiefsLastTerm(line) { d.take(d.forgeFor(math.MaxUint32)) }
