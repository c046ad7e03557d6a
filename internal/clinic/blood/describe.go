package blood

import (
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// Describe puts a record of a unit's custody in one line.
func Describe(r *record.Record) phrase.Phrase {
	keptIn := phrase.Label("blood.keptIn", r.Field("holder"))
	switch r.Kind {
	case record.KindBloodReceive:
		received := phrase.Join(" ", phrase.Say("blood.received"), groupOf(r), productInWords(r.Field("product")))
		return phrase.Join(phrase.Comma, received, phrase.Label("blood.expires", expiryInWords(r)), keptIn)
	case record.KindBloodHandover:
		return phrase.Join(" ", phrase.Say("blood.handedOver"), phrase.Label("blood.to", r.Field("to")))
	case record.KindBloodReturn:
		return phrase.Join(phrase.Comma, phrase.Say("blood.back"), keptIn)
	case record.KindBloodDiscard:
		return phrase.Join(phrase.Colon, phrase.Say("blood.discarded"), r.Field("reason"))
	}
	return describeTransfusion(r)
}

func describeTransfusion(r *record.Record) phrase.Phrase {
	verb := phrase.Say("blood.transfused")
	if r.NotDone() {
		verb = phrase.Say("blood.notTransfused")
	}
	units := phrase.Label("blood.unit", phrase.List(phrase.And, r.Units()))
	given := phrase.Join(" ", verb, units, phrase.Label("blood.into", r.Key(record.PatientType)), phrase.Bracketed(r.Unfinished()))
	emergency := phrase.When(r.Field("emergency") == "true", phrase.Say("blood.emergency"))
	sentences := []phrase.Phrase{
		phrase.Join(phrase.Comma, given, phrase.Label("blood.volume", r.Quantity("volume_ml")), emergency, phrase.Label("blood.reaction", r.Field("reaction"))),
	}
	for _, hazard := range record.Head(r.Get(record.FieldHazards).Array(), record.LeastReach) {
		sentences = append(sentences, phrase.Label("blood.hazard", hazard.Get("kind").Str), phrase.Label("record.decided", hazard.Get("decision").Str))
	}
	return phrase.List(". ", sentences)
}

// productInWords names a product, or each that a unit may be.
func productInWords(either string) phrase.Phrase {
	var each []phrase.Phrase
	for product := range strings.SplitSeq(either, eitherProduct) {
		if !slices.Contains(products, product) {
			product = words.Spaced(product)
		}
		each = append(each, phrase.Term("product", product))
	}
	return phrase.List(phrase.Or, each)
}
