package truth

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

// A drawing is a story in the making.
type drawing struct {
	*rand.Rand
	Story
	outside float64 // the share of acts that an outside system records
	late    float64 // the share that are typed late
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (d *drawing) chance(p float64) bool { return d.Float64() < p }

// Draw makes the story of a seed: first what happened, then the delays in typing it, and then the slips.
func Draw(seed uint64) Story {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 1)), Story: Story{Seed: seed}}
	d.outside = pick(d.Rand, 0, 0, 0, 0.3, 1)
	d.late = pick(d.Rand, 0, 0, 0.1, 0.3)
	d.patient()
	d.delay()
	if d.chance(0.3) {
		d.Slips = true
		pick(d.Rand, d.mistypedBand, d.wrongPatient, d.wrongDischarge, d.wrongMerge, d.sharedBand, d.sharedUnit)()
	}
	d.bedside()
	if !d.Slips && d.chance(0.15) {
		d.Slips = true
		d.splitOff()
	}
	slices.SortStableFunc(d.Acts, func(a, b Act) int { return cmp.Compare(a.Typed, b.Typed) })
	return d.Story
}

// band gives one of the story's wristbands, which no other story has.
func (d *drawing) band(n int) string { return fmt.Sprintf("P%d-%d", d.Seed, n) }

// add numbers an act. Unless it has a writer, it is typed as it is done, by whoever is with the patient in that round.
func (d *drawing) add(a Act) Act {
	a.N = len(d.Acts) + 1
	if a.By == "" {
		a.Typed = a.Done
		a.By = Writer(fmt.Sprint(a.Ward, 1+(d.Seed+uint64(a.Done/turnsInRound))%2))
		if d.chance(d.outside) {
			a.By = Outside
		}
	}
	d.Acts = append(d.Acts, a)
	return a
}

// lastCare leaves time for the paperwork that follows.
const lastCare = lastTurn - 6

// patient draws up to three stays. A patient who comes back is sometimes given a new wristband, which is merged later.
func (d *drawing) patient() {
	here := Act{Person: 1, Band: d.band(1), Done: Turn(d.IntN(18))}
	for here.Stay = 1; here.Stay <= 3 && here.Done < lastCare-3; here.Stay++ {
		here.Ward = pick(d.Rand, wards...)
		if here.Stay > 1 && d.chance(0.3) {
			merge := Act{Verb: Merge, Person: 1, Ward: here.Ward, Band: d.band(here.Stay), What: here.Band, Done: d.soonAfter(here.Done)}
			here.Band = merge.Band
			if d.chance(0.3) {
				merge.Band, merge.What = merge.What, merge.Band
			}
			d.add(merge)
		}
		discharge := d.stay(here)
		if discharge.N == 0 || discharge.What == "died" || d.chance(0.45) {
			return
		}
		here.Done = discharge.Done + pick[Turn](d.Rand, 2, 3, 6, 12, 20)
	}
}

func (d *drawing) soonAfter(t Turn) Turn {
	return min(t+pick[Turn](d.Rand, 1, 1, 2, 4, 9, 15), lastTurn-1)
}

func (a Act) doing(verb Verb, what string) Act {
	a.Verb = verb
	a.What = what
	return a
}

// stay draws one stay, from an act that says whose it is, and where and when it begins. It gives the discharge, if any.
func (d *drawing) stay(here Act) (discharge Act) {
	d.arrive(here)
	unordered := d.Perm(len(drugNames))
	var orders []Act
	wardAt := map[Turn]string{}
	advance := func() bool {
		for range pick(d.Rand, 1, 1, 1, 2, 3, 5, 10) {
			wardAt[here.Done] = here.Ward
			here.Done++
		}
		return here.Done < lastCare
	}
	for left := 1 + d.IntN(5); advance() && left > 0; left-- {
		switch verb := pick(d.Rand, Triage, Triage, Move, Move, Order, Order, Order, Allergy, Vitals, Transfuse); verb {
		case Transfuse:
			d.transfusion(here)
		case Order:
			order := here.doing(Order, drugNames[unordered[len(orders)]])
			order.Shape = pick(d.Rand, Once, Scheduled, Scheduled, AsNeeded, Infusion)
			order.EveryH = pick(d.Rand, 4, 6, 8)
			orders = append(orders, d.add(order))
		case Move:
			here.Ward = pick(d.Rand, wards...)
			fallthrough
		default:
			d.add(d.filledIn(here, verb))
		}
	}
	if here.Done < lastCare && d.chance(0.8) {
		discharge = d.add(here.doing(Discharge, pick(d.Rand, "home", "home", "home", "transferred", "left", "died")))
	}
	for _, order := range orders {
		d.course(order, min(here.Done, lastCare), wardAt)
	}
	if discharge.N != 0 && d.chance(0.15) { // such as a call from the family
		here.Done++
		d.add(here.doing(Note, ""))
	}
	return discharge
}

// arrive begins a stay. Staff sometimes treat a patient who has come back without registering them again.
func (d *drawing) arrive(here Act) {
	here.Arrives = true
	verb := Register
	if here.Stay > 1 && d.chance(0.4) {
		verb = pick(d.Rand, Triage, Triage, Move)
		d.Slips = true
	}
	d.add(d.filledIn(here, verb))
}

func (d *drawing) filledIn(a Act, verb Verb) Act {
	a.Verb = verb
	switch verb {
	case Register, Move:
		a.Bed = fmt.Sprint(d.Seed%storiesOnSite, "/", len(d.Acts)+1) // no two patients share a bed
	case Triage:
		a.What = pick(d.Rand, "red", "yellow", "green")
	case Allergy:
		a.What = pick(d.Rand, allergens...)
	}
	return a
}

// course draws an order's doses before the end of its stay, and perhaps its stop.
func (d *drawing) course(order Act, end Turn, wardAt map[Turn]string) {
	at := func(t Turn, verb Verb) Act {
		return Act{Verb: verb, Done: t, Of: order.N, What: order.What, Ward: wardAt[t], Person: order.Person, Stay: order.Stay, Band: order.Band}
	}
	if stop := order.Done + 1 + Turn(d.IntN(18)); stop < end && d.chance(0.4) {
		d.add(at(stop, Stop))
		end = stop
	}
	for t := order.Done; t < end && d.chance(0.85); t = t.plusHours(order.EveryH) {
		dose := at(t, Dose)
		dose.Withheld = order.Shape == Scheduled && d.chance(0.15)
		dose.Loose = order.Shape != Infusion && !dose.Withheld && d.chance(0.2)
		if order.Shape == AsNeeded && d.chance(0.4) {
			continue
		}
		dose = d.add(dose)
		if order.Shape == Once || order.Shape == Infusion {
			return
		}
		// A patient who will be fasting for theatre has the dose after next withheld beforehand.
		if afterNext := t.plusHours(2 * order.EveryH); order.Shape == Scheduled && afterNext < end && d.chance(0.15) {
			ahead := at(afterNext, Dose)
			ahead.Withheld, ahead.Typed, ahead.By = true, t, dose.By
			d.add(ahead)
			return
		}
	}
}

// delay has some acts written on paper first. What names another act is typed no sooner than that.
func (d *drawing) delay() {
	for i := range d.Acts {
		a := &d.Acts[i]
		if a.Verb != Merge && a.Typed == a.Done && d.chance(d.late) {
			a.Typed = d.soonAfter(a.Done)
		}
		a.Typed = max(a.Typed, d.act(a.Of).Typed)
	}
}
