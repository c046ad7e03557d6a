package app

import (
	"cmp"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// bedOf gives the bed that a patient in care has, in the form in which beds are compared. It is empty if they have none.
func bedOf(s clinic.Summary) stays.Place {
	place := *cmp.Or(s.Home, &s.Place)
	if place.Bed == "" || s.Discharged != "" {
		return stays.Place{}
	}
	return stays.Place{Ward: stays.WardKey(place.Ward), Bed: words.Fold(place.Bed)}
}

// byBed gives the wristbands of the patients in each bed.
func byBed(board []clinic.Summary) map[stays.Place][]string {
	keys := map[stays.Place][]string{}
	for _, s := range board {
		if bed := bedOf(s); bed.Bed != "" {
			keys[bed] = append(keys[bed], s.Key)
		}
	}
	return keys
}

// bedWarnings warns of a registration or a move into a bed that another patient on the board has.
func (a *App) bedWarnings(w event.Write) (warnings []phrase.Phrase) {
	draft := record.NewRecord(&event.Entry{Event: event.Event{Kind: w.Kind, Entities: w.Entities, Body: w.Body}})
	paperwork := draft.Field("stay") != "" && draft.Field("stay") != stays.New
	if draft.Kind != record.KindRegister && draft.Kind != record.KindMove || draft.Field("bed") == "" || paperwork {
		return nil
	}
	who, _ := a.site().Find(draft.Key(record.PatientType)) // reading the chart cache cannot fail
	ward := cmp.Or(draft.Field("ward"), who.Place.Ward, a.host.Status().Self.Ward)
	bed := stays.Place{Ward: stays.WardKey(ward), Bed: words.Fold(draft.Field("bed"))}
	for _, key := range record.Head(byBed(a.wardBoard())[bed], 3) {
		if key != who.Key {
			warnings = append(warnings, phrase.Say("warning.bedTaken", "patient", a.about(patient(key)), "bed", draft.Field("bed")))
		}
	}
	return warnings
}
