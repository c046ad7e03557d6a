package truth

import (
	"fmt"
	"slices"
	"strings"
)

// Every patient is O+, so that a unit of this other group is a hazard.
const (
	patientsGroup = "O+"
	wrongGroup    = "A+"
)

// transfusion draws a unit's way to a patient. About half of the units should not have been given.
func (d *drawing) transfusion(given Act) {
	given.Verb = Transfuse
	given.Unit = fmt.Sprintf("U%d-%d", d.Seed, len(d.Acts))
	before := func(verb Verb, turns Turn) Act {
		return Act{Verb: verb, Unit: given.Unit, Done: max(given.Done-turns, 0), Ward: pick(d.Rand, wards...)}
	}
	receipt := before(Receive, 12)
	receipt.What, receipt.Expires = patientsGroup, 2*lastTurn
	var next []Act
	switch d.IntN(8) {
	case 0:
		receipt.What = wrongGroup
	case 1:
		receipt.Expires = given.Done - 1
	case 2: // which may be a recall, after it was given
		next = []Act{before(Discard, pick[Turn](d.Rand, 1, 4, -3))}
	case 3:
		if given.Done >= 10 { // so that it is out for well over four hours
			next = []Act{before(HandOver, 10)}
		}
	case 4, 5:
		next = []Act{before(HandOver, 1)}
		receipt.Expires = given.Done + 1
	}
	for _, a := range slices.Concat([]Act{receipt}, next, []Act{given}) {
		d.add(a)
	}
}

// sharedUnit has a neighbour's transfusion typed with the label of the patient's unit, and never corrected.
func (d *drawing) sharedUnit() {
	other := d.neighbour()
	if a := d.anyAct(Transfuse); a != nil {
		d.add(Act{Verb: Transfuse, Unit: a.Unit, Done: a.Done, Band: other.Band, Person: other.Person, Stay: other.Stay, Ward: other.Ward})
	}
}

// hazardsOf gives the kinds of alert that one of a patient's transfusions should raise, by all that is recorded of its unit.
func hazardsOf(given Act, recorded []Act) (kinds []string) {
	for _, a := range recorded {
		switch {
		case a.Unit != given.Unit || a.Mistake:
		case a.Verb == Receive && a.What != patientsGroup:
			kinds = append(kinds, "mismatch")
		case a.Verb == Receive && a.Expires < given.Done, a.Verb == Discard, a.Verb == HandOver && a.Done.plusHours(4) < given.Done:
			kinds = append(kinds, "unfit")
		case a.Verb == Transfuse && a.Person != given.Person:
			kinds = append(kinds, "unit")
		}
	}
	return kinds
}

// hazards weighs those of blood. Whether a unit had expired or was too warm goes by clocks, which must then have been right.
func (h hearing) hazards(r row) {
	var got, want []string
	for _, kind := range []string{"mismatch", "unfit", "unit"} {
		if kind == "unfit" && h.story.mistimed {
			continue
		}
		if r.alerted(kind) || slices.Contains(r.Hazards, kind) {
			got = append(got, kind)
		}
		if slices.Contains(h.truth.hazards, kind) {
			want = append(want, kind)
		}
	}
	h.same("hazards of blood", strings.Join(got, " "), strings.Join(want, " "), false)
}

// judgeStock wants each list of blood to offer just the units that were received, and neither given nor discarded.
func (g *game) judgeStock() {
	type listed struct{ Key, Fate string }
	lists := map[string][]listed{"the server": decode[struct{ Units []listed }](g.fault.apply(bloodList, g.get("/blood"))).Units}
	for _, name := range phones {
		lists[string(name)] = decode[[]listed](g.devices[name].call("units", nil))
	}
	for _, p := range g.stories {
		if factsOf(p.recorded) == nil {
			continue
		}
		for _, receipt := range p.recorded {
			if receipt.Verb != Receive {
				continue
			}
			used := slices.ContainsFunc(p.recorded, func(a Act) bool {
				return a.Unit == receipt.Unit && !a.Mistake && (a.Verb == Transfuse || a.Verb == Discard)
			})
			for where, list := range lists {
				offered := slices.ContainsFunc(list, func(u listed) bool { return u.Key == receipt.Unit && (u.Fate == "in_stock" || u.Fate == "out") })
				hearing{g, p, bloodList, where, facts{band: receipt.Unit}}.weigh("a unit is in stock", offered != used, false, offered, !used)
			}
		}
	}
}
