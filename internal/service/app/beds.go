package app

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/phrase"
)

// beds gives the site's table of them.
func (a *App) beds() surge.Wards {
	if table := a.setting(roster.SettingBeds); table != a.others.bedTable {
		a.others.bedTable = table
		a.others.beds, _ = surge.ParseBeds(table) // it was checked when it was set
	}
	return a.others.beds
}

// sharesBed gives a function that reports whether two of a board's patients have one patient's bed.
func (a *App) sharesBed(board []clinic.Summary) func(*clinic.Summary) bool {
	beds, patients := a.beds(), map[stays.Place]int{}
	for i := range board {
		patients[beds.BedOf(&board[i])]++
	}
	delete(patients, stays.Place{})
	return func(s *clinic.Summary) bool { return patients[beds.BedOf(s)] > 1 }
}

// patientsOf folds the patients in care who may be in a ward, whichever ward this phone serves.
func (a *App) patientsOf(ward string) (patients []*clinic.Summary) {
	files, site := a.files(), a.site()
	list, _ := files.List()
	counted := map[string]bool{}
	count := func(s *clinic.Summary) {
		if s != nil && s.OnBoard() && s.InWard(ward) && !counted[record.KeyOf(s.Key)] {
			counted[record.KeyOf(s.Key)] = true
			patients = append(patients, s)
		}
	}
	for entity, l := range a.board.Lines {
		if !a.board.stale[entity] {
			count(l.Patient)
		}
	}
	for _, entity := range files.PatientsInUse() {
		line, _ := list.Find(entity)
		wards := slices.Concat(line.Wards, files.UnstampedWards(entity), []string{files.Card(entity).Ward})
		if (!a.board.shows(entity) && stays.Among(wards)(ward) || a.board.stale[entity]) && !counted[record.KeyOf(entity.Key)] {
			s, _ := site.Summary(entity.Key) // reading the chart cache cannot fail
			count(&s)
		}
	}
	slices.SortFunc(patients, func(a, b *clinic.Summary) int { return cmp.Compare(a.Key, b.Key) })
	return patients
}

// placeOf gives the ward and the bed that a registration or a move puts a patient in, and that patient as they are now.
// Both are empty for any other draft, and for an earlier stay's paperwork.
func (a *App) placeOf(draft *record.Record) (place stays.Place, who clinic.Summary) {
	paperwork := draft.Field("stay") != "" && draft.Field("stay") != stays.New
	if draft.Kind != record.KindRegister && draft.Kind != record.KindMove || paperwork || draft.Field("ward", "bed") == "" {
		return place, who
	}
	who, _ = a.site().Find(draft.Key(record.PatientType)) // reading the chart cache cannot fail
	return stays.Place{Ward: cmp.Or(draft.Field("ward"), who.Place.Ward, a.host.Status().Self.Ward), Bed: draft.Field("bed")}, who
}

// checkPlace asks about a ward or a bed that the site does not have, and about a bed that another patient has.
func (a *App) checkPlace(draft *record.Record) finding.List {
	const mostNamed = 3
	place, who := a.placeOf(draft)
	var questions []phrase.Phrase
	wards := a.allWards()
	if known := stays.Among(append(wards, who.Place.Ward)); len(wards) > 0 && place.Ward != "" && !known(place.Ward) && !surge.IsTheatre(place.Ward) {
		questions = append(questions, phrase.Say("warning.unstaffed", "ward", place.Ward, "wards", phrase.List(phrase.Comma, wards)))
	}
	if place.Bed == "" {
		return finding.Questions(questions...)
	}
	beds := a.beds()
	bed, listed := beds.Key(place)
	if _, hasTable := beds.Find(place.Ward); hasTable && !listed {
		questions = append(questions, phrase.Say("warning.unlistedBed", "bed", place.Bed, "ward", place.Ward))
	}
	occupants := slices.DeleteFunc(a.patientsOf(place.Ward), func(s *clinic.Summary) bool {
		return slices.Contains(who.Keys, s.Key) || !slices.Contains(beds.BedsOf(s), bed)
	})
	for _, s := range record.Head(occupants, mostNamed) {
		questions = append(questions, phrase.Say("warning.bedTaken", "patient", a.about(patient(s.Key)), "bed", place.Bed))
	}
	return finding.Questions(questions...)
}

// allWards gives those that have a phone, and those in the table of beds.
func (a *App) allWards() []string {
	wards := append([]string{}, a.wards()...)
	for _, ward := range a.beds() {
		if !stays.Among(wards)(ward.Name) {
			wards = append(wards, ward.Name)
		}
	}
	return wards
}
