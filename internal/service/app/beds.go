package app

import (
	"cmp"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// byBed gives the wristbands of the patients in each bed.
func byBed(board []clinic.Summary) map[stays.Place][]string {
	keys := map[stays.Place][]string{}
	for _, s := range board {
		if bed := surge.BedOf(s); bed.Bed != "" {
			keys[bed] = append(keys[bed], s.Key)
		}
	}
	return keys
}

// bedWarnings warns of a registration or a move into a bed that another patient on the board has.
func (a *App) bedWarnings(w event.Write) (warnings []phrase.Phrase) {
	draft := record.Draft(w.Kind, w.Body, w.Entities...)
	paperwork := draft.Field("stay") != "" && draft.Field("stay") != stays.New
	if draft.Kind != record.KindRegister && draft.Kind != record.KindMove || draft.Field("bed") == "" || paperwork {
		return nil
	}
	who, _ := a.site().Find(draft.Key(record.PatientType)) // reading the chart cache cannot fail
	ward := cmp.Or(draft.Field("ward"), who.Place.Ward, a.host.Status().Self.Ward)
	bed := surge.BedKey(ward, draft.Field("bed"))
	for _, key := range record.Head(byBed(a.wardBoard())[bed], 3) {
		if key != who.Key {
			warnings = append(warnings, phrase.Say("warning.bedTaken", "patient", a.about(patient(key)), "bed", draft.Field("bed")))
		}
	}
	return warnings
}
