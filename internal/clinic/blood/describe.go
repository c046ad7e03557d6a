package blood

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// Describe puts a record of a unit's custody in one line.
func Describe(r *record.Record) string {
	keptIn := words.Labelled("kept in", r.Field("holder"))
	switch r.Kind {
	case record.KindBloodReceive:
		received := words.Joined(" ", "Received", groupOf(r), words.Spaced(r.Field("product")))
		return words.Joined(", ", received, words.Labelled("expires", expiryInWords(r)), keptIn)
	case record.KindBloodHandover:
		return words.Joined(" ", "Handed over", words.Labelled("to", r.Field("to")))
	case record.KindBloodReturn:
		return words.Joined(", ", "Back in stock", keptIn)
	case record.KindBloodDiscard:
		return words.Joined(": ", "Discarded", r.Field("reason"))
	}
	return describeTransfusion(r)
}

func describeTransfusion(r *record.Record) string {
	verb := "Transfused"
	if r.NotDone() {
		verb = "Not transfused:"
	}
	var emergency string
	if r.Field("emergency") == "true" {
		emergency = "emergency release"
	}
	units := words.Labelled("unit", words.Joined(" and ", r.Units()...))
	given := words.Joined(" ", verb, units, words.Labelled("into", r.Key(record.PatientType)), words.Bracketed(r.Unfinished()))
	return words.Joined(", ", given, words.Around("", r.Field("volume_ml"), " ml"), emergency, words.Labelled("reaction:", r.Field("reaction")))
}
