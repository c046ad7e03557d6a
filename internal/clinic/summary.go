package clinic

import "lifeboat/internal/event"

// A Summary is a patient's line on the ward board.
type Summary struct {
	Key string `json:"key"`
	Identity
	Triage    Triage    `json:"triage"`
	Place     Place     `json:"place"`
	Allergies []Allergy `json:"allergies"`
	// Due is the next dose of each order, soonest first, while the stay lasts.
	Due []Due `json:"due,omitempty"`
	// Discharged is how the stay ended, and is empty while it lasts.
	Discharged string `json:"discharged,omitempty"`
	// MergedInto is the key that stands for this patient, if it is not Key. Keys lists all of the patient's.
	MergedInto string   `json:"merged_into,omitempty"`
	Keys       []string `json:"keys"`
	Alerts     []Alert  `json:"alerts"`
	Records    int      `json:"records"`
	Missing    int      `json:"missing"` // how many of the records are known of, but not held
}

// Summary folds what the ward board shows of a patient.
func (s Site) Summary(key string) (Summary, error) {
	p, err := s.person(key)
	if err != nil {
		return Summary{}, err
	}
	return s.summarise(key, p), nil
}

// Named is Summary, with the naming of each of the patient's keys.
func (s Site) Named(key string) (Summary, map[string]Naming, error) {
	p, err := s.person(key)
	if err != nil {
		return Summary{}, nil, err
	}
	namings := map[string]Naming{}
	for _, k := range p.keys {
		namings[k] = p.naming(k)
	}
	return s.summarise(key, p), namings, nil
}

func (s Site) summarise(key string, p person) Summary { return s.summariseWith(key, p, p.drugChart()) }

func (s Site) summariseWith(key string, p person, drugs *drugChart) Summary {
	sum := Summary{Key: key, Keys: p.keys, Allergies: []Allergy{}, Records: len(p.history)}
	if p.survivor != key {
		sum.MergedInto = p.survivor
	}
	for _, r := range p.history {
		if r.Missing {
			sum.Missing++
		}
	}
	for _, r := range p.registrations() {
		sum.Update(r)
	}
	for _, r := range p.of(KindAllergy) {
		sum.Allergies = append(sum.Allergies, r.Allergy())
	}
	in := s.inbox(event.Entity{Type: PatientType, Key: p.survivor}, p.history)
	w := p.witness()
	sum.BloodGroup = in.bloodGroup(w, p.groupings())
	sum.Triage = in.triage(w, p.triages())
	sum.Place, sum.Discharged = in.place(w, s.firstPlace(p), p.changesOfPlace())
	in.vitalsInDoubt(w, p.of(KindVitals))
	if sum.Discharged == "" {
		sum.Due = drugs.due()
	}
	in.doubleDoses(w, drugs)
	in.lateArrivals(w, p.history)
	sum.Alerts = in.alerts
	return sum
}
