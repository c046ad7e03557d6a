package truth

import (
	"cmp"
	"slices"
)

// facts are the truth about one patient, as far as some acts tell it.
type facts struct {
	band        string // the one that they wore last
	bands       []string
	allergies   []string
	hazards     []string // of blood
	stays       []stayFacts
	tourniquets []Act // those that are still on
	// The rest are of the last stay.
	ward, bed, triage    string
	movedTo              string       // a ward that has cared for them since, though the move there is not yet typed
	orders               []orderFacts // those that are open
	shocked              bool
	transfusions, drinks int
}

type stayFacts struct {
	arrived, left Turn
	outcome       string // empty while it lasts
}

type orderFacts struct {
	Act
	// due has each time that staff would accept for the next dose. It is empty if none is to fall due.
	due []Turn
}

func (f facts) outcome() string { return f.stays[len(f.stays)-1].outcome }

func (f facts) inCare() bool { return f.outcome() == "" }

// seenIn lets an answer be ahead of the paperwork: it may name the ward that the patient has really moved to.
func (f facts) seenIn(ward string) facts {
	if ward == f.movedTo && ward != "" {
		f.ward, f.bed = ward, ""
	}
	return f
}

// factsOf gives the truth of each patient that some recorded acts concern. It gives nobody's while those mislead:
// while a mistake is not corrected, a patient's wristbands are not merged, or a stay lacks its arrival, or its
// discharge though the next has begun.
func factsOf(recorded []Act) (patients []facts) {
	byPerson := make([][]Act, 2)
	for _, a := range recorded {
		if misleads(a, recorded) {
			return nil
		}
		if !a.Mistake && a.Verb != Correct && a.Person != 0 {
			byPerson[a.Person-1] = append(byPerson[a.Person-1], a)
		}
	}
	for _, acts := range byPerson {
		if len(acts) == 0 {
			continue
		}
		slices.SortFunc(acts, func(a, b Act) int { return cmp.Or(cmp.Compare(a.Done, b.Done), a.N-b.N) })
		f, whole := personFacts(acts)
		ofUnrecordedStay := func(a Act) bool { return a.Person == acts[0].Person && a.Stay > len(f.stays) }
		if !whole || slices.ContainsFunc(recorded, ofUnrecordedStay) {
			return nil
		}
		for _, a := range acts {
			if a.Verb == Transfuse {
				f.hazards = append(f.hazards, hazardsOf(a, recorded)...)
			}
		}
		patients = append(patients, f)
	}
	return patients
}

// misleads reports whether an act is a mistake that is not yet corrected, or is still on the wrong chart.
func misleads(a Act, recorded []Act) bool {
	mends := func(c Act) bool { return (c.Verb == Correct || c.Verb == SplitOff) && c.Of == a.N }
	return (a.Mistake || a.Astray != "") && !slices.ContainsFunc(recorded, mends)
}

// personFacts goes through one patient's acts in the order of care.
func personFacts(acts []Act) (f facts, whole bool) {
	merges := 0
	for _, a := range acts {
		f.bands = append(f.bands, a.Band)
		if a.Verb == Merge {
			f.bands = append(f.bands, a.What)
			merges++
			continue
		}
		if a.Arrives {
			if len(f.stays) > 0 && f.inCare() {
				return f, false
			}
			f.stays = append(f.stays, stayFacts{arrived: a.Done})
			f.band, f.ward, f.bed, f.triage, f.movedTo = a.Band, a.Ward, "", "", ""
			f.shocked, f.transfusions, f.drinks = false, 0, 0
		}
		if a.Stay != len(f.stays) {
			return f, false
		}
		f.apply(a, acts)
		if a.Ward != f.ward {
			f.movedTo = a.Ward
		}
	}
	f.tourniquets = tourniquetsOn(acts)
	f.bands = asSet(f.bands)
	f.allergies = asSet(f.allergies)
	return f, len(f.stays) > 0 && merges == len(f.bands)-1
}

func (f *facts) apply(a Act, all []Act) {
	switch a.Verb {
	case Register, Move:
		f.ward, f.bed, f.movedTo = a.Ward, a.Bed, ""
	case Triage:
		f.triage = a.What
	case Vitals:
		f.shocked = a.What == shocked
	case Transfuse:
		f.transfusions++
	case Drink:
		f.drinks++
	case Allergy:
		f.allergies = append(f.allergies, a.What)
	case Discharge:
		f.stays[a.Stay-1].left = a.Done
		f.stays[a.Stay-1].outcome = a.What
		f.orders = nil
	case Order:
		if due, open := nextDose(a, all); open {
			f.orders = append(f.orders, orderFacts{a, due})
		}
	}
}

// nextDose says whether more doses of an order are wanted while its stay lasts, and when.
func nextDose(order Act, all []Act) (due []Turn, open bool) {
	due = []Turn{order.Done}
	for _, a := range all {
		switch {
		case a.Verb == Stop && a.Of == order.N, a.Verb == Dose && a.Of == order.N && order.Shape == Once:
			return nil, false
		case a.Verb != Dose || a.What != order.What:
		case a.Of != order.N: // the same drug in the last stay, for which a new course may wait
			due = append(due, max(order.Done, a.Done.plusHours(order.EveryH)))
		case order.Shape == Infusion: // it is running
			due = nil
		case a.Typed >= a.Done || a.Done == due[0]: // a dose that is withheld beforehand leaves those before it due
			due = []Turn{a.Done.plusHours(order.EveryH)}
		}
	}
	if order.Shape == AsNeeded {
		return nil, true
	}
	return due, true
}

func asSet(texts []string) []string { return slices.Compact(slices.Sorted(slices.Values(texts))) }
