package clinic

import (
	"bytes"
	"cmp"
	"fmt"

	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A likelyRange is where a number lies unless a finger slipped. It is wide: it does not judge a patient.
type likelyRange struct {
	field       string
	name        phrase.Phrase
	least, most float64
}

var likelyRanges = map[string][]likelyRange{
	record.KindVitals: {
		{"pulse", phrase.Say("sign.pulse"), 0, 300},
		{"systolic", phrase.Say("doubt.systolic"), 0, 300},
		{"diastolic", phrase.Say("doubt.diastolic"), 0, 200},
		{"resp", phrase.Say("sign.resp"), 0, 100},
		{"spo2", phrase.Say("sign.spo2"), 30, 100},
		{"oxygen", phrase.Say("sign.oxygen"), 0, 80},
		{"refill", phrase.Say("sign.refill"), 0, 20},
		{"temp", phrase.Say("sign.temp"), 20, 45},
		{"gcs", phrase.Say("sign.gcs"), 3, 15},
		{"pain", phrase.Say("sign.pain"), 0, 10},
		{"weight", phrase.Say("doubt.weight"), 0.3, 400},
	},
	flowsheet.KindFluids: {
		{"oral_ml", phrase.Term("fluid", "oral"), 0, 10_000},
		{"iv_ml", phrase.Term("fluid", "iv"), 0, 10_000},
		{"urine_ml", phrase.Term("fluid", "urine"), 0, 10_000},
		{"drain_ml", phrase.Term("fluid", "drain"), 0, 10_000},
		{"gastric_ml", phrase.Term("fluid", "gastric"), 0, 10_000},
		{"other_out_ml", phrase.Term("fluid", "other"), 0, 10_000},
	},
	record.KindTransfusion: {{"volume_ml", phrase.Say("doubt.volume"), 0, 2000}},
	record.KindOrder:       {{"every_h", phrase.Say("doubt.interval"), 0, 720}},
	record.KindSurgery:     {{"blood_loss_ml", phrase.Say("doubt.bloodLoss"), 0, 50_000}, {"packs_left", phrase.Say("doubt.packs"), 0, 100}},
}

// excludes reports whether a record has the number, and it is out of range.
func (likely likelyRange) excludes(r *record.Record) (n float64, outside bool) {
	if !bytes.Contains(r.Body, []byte(likely.field)) { // which is quicker than parsing
		return 0, false
	}
	n, ok := r.Number(likely.field)
	return n, ok && (n < likely.least || n > likely.most)
}

// doubtsOf lists what can be read in a record, but is unlikely to be what was meant.
func doubtsOf(r *record.Record) (doubts []phrase.Phrase) {
	for _, likely := range likelyRanges[r.Kind] {
		if n, outside := likely.excludes(r); outside {
			doubts = append(doubts, phrase.Say("doubt.outside", "name", likely.name, "number", n, "least", likely.least, "most", likely.most))
		}
	}
	var doubt phrase.Phrase
	switch r.Kind {
	case record.KindVitals:
		doubt = pressureDoubt(r)
	case record.KindOrder, record.KindDose:
		doubt = cmp.Or(words.Ambiguity(r.Field("dose")), words.Ambiguity(r.Field("drug")))
	case record.KindSurgery:
		start, started := r.Moment("start")
		end, ended := r.Moment("end")
		if started && ended && end < start {
			doubt = phrase.Say("doubt.endsFirst")
		}
	}
	if doubt != "" {
		doubts = append(doubts, doubt)
	}
	return doubts
}

func pressureDoubt(r *record.Record) phrase.Phrase {
	systolic, hasSystolic := r.Number("systolic")
	diastolic, hasDiastolic := r.Number("diastolic")
	if hasSystolic && hasDiastolic && diastolic >= systolic && diastolic > 0 {
		return phrase.Label("doubt.pressure", fmt.Sprintf("%v/%v", systolic, diastolic))
	}
	return ""
}
