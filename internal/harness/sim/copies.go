package sim

import (
	"fmt"
	"slices"

	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// This file makes the demands of promise 11.

// copiesSettle is a story's step for a site with no server. It ends every fault, and demands that each write for which
// enough phones have room is then copied. It then lifts their budgets, and demands that again.
func (w *World) copiesSettle(line) {
	w.endFaults()
	w.calm = nil
	w.record.Fail(w.waitFor(patience, w.allCopied))
	for _, d := range w.living() {
		d.cfg.Budget = 0
		d.app.engine.SetBudget(0)
	}
	w.record.Fail(w.waitFor(patience, w.allCopied))
}

// hasServer can turn true in any wait, since a standby may take over.
func (w *World) hasServer() bool { return slices.ContainsFunc(w.machines, (*machine).running) }

func (w *World) allCopied() error {
	if w.hasServer() {
		return nil
	}
	sound := w.soundPhones()
	for _, author := range slices.DeleteFunc(w.living(), w.shutOut) {
		for _, e := range author.disk.truth.Waiting() {
			if author.app.engine.Mesh().Copied().Has(e.ID) {
				continue
			}
			if len(author.disk.rotten) > 0 {
				if _, intact := author.app.engine.OwnWrite(e.ID); !intact {
					continue
				}
			}
			if able := slices.DeleteFunc(slices.Clone(sound), func(d *device) bool { return !d.couldHold(e) }); w.hasHub(sound) && author.sufficeWith(able) {
				return fmt.Errorf("%w: %s reaches a hub and phones with room, and its write %s is not copied; holders that have it locked: %d",
					check.ErrWaited, author.name, e.ID, lockedOn(sound, e.ID))
			}
		}
	}
	w.reach(CopiesDemanded)
	return nil
}

// couldHold reports whether a phone carries a write already, or has room for it unpacked. A clone need not learn of the
// copies that its twin has put on a full phone.
func (d *device) couldHold(e event.Event) bool {
	const signedBytes = 1 << 10
	engine := d.app.engine
	room := engine.Carried().RoomFor(e.ID.Phone, engine.Mesh().LimitFor([]event.Event{e}))
	return engine.Carried().FirstIDs().Has(e.ID) && !d.world.copied[e.ID.Phone] || room > int64(len(e.Append(nil))+signedBytes)
}

// shutOut reports whether some phone may rightly refuse to deal with this one.
func (w *World) shutOut(d *device) bool {
	return d.joined == 0 || slices.ContainsFunc(w.living(), func(other *device) bool {
		member, listed := other.app.engine.Roster().Member(d.id)
		return member.Revoked || !listed && (len(w.stolen) > 0 || w.onWord || w.forgetful[d.id])
	})
}

// soundPhones is those that others can count on as hubs and holders.
func (w *World) soundPhones() []*device {
	return slices.DeleteFunc(w.living(), func(d *device) bool {
		return w.shutOut(d) || w.forgetful[d.id] || w.copied[d.id] || slices.ContainsFunc(w.living(), func(other *device) bool {
			member, _ := other.app.engine.Roster().Member(d.id)
			return member.Retiring
		})
	})
}

func (w *World) hasHub(phones []*device) bool {
	return slices.ContainsFunc(phones, func(d *device) bool { return d.chosenBy(w.native) && !w.holders[d.id] })
}

// sufficeWith reports whether a write would be copied if it were on this phone and some holders.
func (d *device) sufficeWith(holders []*device) bool {
	ids := []event.PhoneID{d.id}
	for _, holder := range holders {
		if holder.id != d.id {
			ids = append(ids, holder.id)
		}
	}
	return wardsOf(d.app.engine.Roster()).Suffice(ids)
}

func lockedOn(phones []*device, id event.ID) (holders int) {
	for _, d := range phones {
		if slices.ContainsFunc(d.app.engine.Carried().Items(), func(it stretchstore.Item) bool { return it.Locked && it.IDs.Has(id) }) {
			holders++
		}
	}
	return holders
}
