package clinic

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/phrase"
)

// A patient who is in care has some record within this long.
const longestWithoutRecord = 24 * time.Hour

// raiseUnchecked puts a caution on a chart that had a stay open in a blind spell. A lost allergy is lost for every later
// stay too, so no discharge ends it.
func (p person) raiseUnchecked(in *record.Inbox) {
	in.RaiseUnchecked(func(spell roster.BlindSpell) bool {
		return slices.ContainsFunc(p.stays.Stays, func(stay *stays.Stay) bool { return mayHaveBeenOpen(stay, spell) })
	}, func(until phrase.Phrase) phrase.Phrase { return phrase.Say("alert.unchecked", "time", until) })
}

func mayHaveBeenOpen(stay *stays.Stay, spell roster.BlindSpell) bool {
	if stay.Discharge != nil && stay.Discharge.KnownBefore(spell) {
		return false
	}
	// The registration itself may be what was lost.
	unregistered := len(stay.Records.Of(record.KindRegister)) == 0
	return stay.Arrival.WrittenBy(spell) || stay.Arrived <= spell.Until || unregistered && stay.Arrived <= spell.Until+longestWithoutRecord.Milliseconds()
}
