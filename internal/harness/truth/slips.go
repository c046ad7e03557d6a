package truth

import "slices"

// The numbers of the wristbands that slips bring in. The patient's own go by their stays.
const (
	mistyped   = 8
	neighbours = 9
)

// anyAct gives one of the acts with some verbs that does not begin a stay, or nil.
func (d *drawing) anyAct(verbs ...Verb) *Act {
	for _, i := range d.Perm(len(d.Acts)) {
		if a := &d.Acts[i]; slices.Contains(verbs, a.Verb) && !a.Arrives {
			return a
		}
	}
	return nil
}

// mistake adds a record of what did not happen, and its author's correction. It gives the turn of that.
func (d *drawing) mistake(a Act) Turn {
	a.Mistake = true
	a = d.add(a)
	noticed := d.soonAfter(a.Typed)
	d.add(Act{Verb: Correct, Of: a.N, Done: noticed, Typed: noticed, By: a.By, Band: a.Band, Person: a.Person})
	return noticed
}

// neighbour admits a second patient before the story begins.
func (d *drawing) neighbour() Act {
	return d.add(d.filledIn(Act{Person: 2, Stay: 1, Arrives: true, Band: d.band(neighbours), Ward: pick(d.Rand, wards...)}, Register))
}

// mistypedBand puts one record on a wristband that nobody wears, which is then merged into the right one.
func (d *drawing) mistypedBand() {
	if a := d.anyAct(Triage, Allergy, Order, Vitals, Move); a != nil {
		right := a.Band
		a.Band = d.band(mistyped)
		noticed := d.soonAfter(a.Typed)
		d.add(Act{Verb: Merge, Done: noticed, Typed: noticed, By: a.By, Band: a.Band, What: right, Person: 1})
	}
}

// wrongPatient puts one record on a neighbour's chart. It is struck there, and typed again where it belongs.
func (d *drawing) wrongPatient() {
	other := d.neighbour()
	if a := d.anyAct(Triage, Allergy, Move, Discharge, Transfuse); a != nil {
		wrong := *a
		wrong.Band, wrong.Person, wrong.Stay = other.Band, other.Person, other.Stay
		noticed := d.mistake(wrong)
		d.Acts[wrong.N-1].Typed = noticed
	}
}

// wrongDischarge records the discharge, or the death, of a patient whose care goes on.
func (d *drawing) wrongDischarge() {
	if a := d.anyAct(Triage, Order, Vitals, Move); a != nil {
		d.mistake(Act{Verb: Discharge, What: pick(d.Rand, "home", "died"), Done: a.Done, Ward: a.Ward, Band: a.Band, Person: 1, Stay: a.Stay})
	}
}

// wrongMerge takes two patients for one, for a while.
func (d *drawing) wrongMerge() {
	other := d.neighbour()
	if a := d.anyAct(Triage, Order, Vitals, Move); a != nil {
		d.mistake(Act{Verb: Merge, Done: a.Typed, Ward: a.Ward, Band: a.Band, What: other.Band, Person: 1})
	}
}

// sharedBand replaces the story with one in which two wards each give the same wristband to a patient.
func (d *drawing) sharedBand() {
	d.Acts = nil
	start := Turn(d.IntN(40))
	for i, ward := range wards {
		here := Act{Person: i + 1, Stay: 1, Band: d.band(1), Ward: ward, Done: start + Turn(d.IntN(4))}
		d.arrive(here)
		for range d.IntN(3) {
			here.Done++
			d.add(d.filledIn(here, pick(d.Rand, Triage, Triage, Allergy)))
		}
	}
}

// splitOff puts one record on a neighbour's chart, from which a split takes it to the right one.
func (d *drawing) splitOff() {
	other := d.neighbour()
	if a := d.anyAct(Triage, Allergy, Order, Dose, Vitals, Tourniquet); a != nil {
		a.Astray = other.Band
		noticed := d.soonAfter(a.Typed)
		d.add(Act{Verb: SplitOff, Of: a.N, Done: noticed, Typed: noticed, By: a.By, Band: other.Band, What: a.Band})
	}
}
