package clinic

import (
	"bytes"
	"cmp"
	"fmt"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// A likelyRange is where a number lies unless a finger slipped. It is wide: it does not judge a patient.
type likelyRange struct {
	field, name string
	least, most float64
}

var likelyRanges = map[string][]likelyRange{
	record.KindVitals: {
		{"pulse", "pulse", 0, 300},
		{"systolic", "systolic", 0, 300},
		{"diastolic", "diastolic", 0, 200},
		{"resp", "resp", 0, 100},
		{"spo2", "SpO2", 30, 100},
		{"temp", "temp", 20, 45},
		{"gcs", "GCS", 3, 15},
		{"pain", "pain", 0, 10},
		{"weight", "the weight in kg", 0.3, 400},
	},
	record.KindTransfusion: {{"volume_ml", "the volume in ml", 0, 2000}},
	record.KindOrder:       {{"every_h", "the interval in hours", 0, 720}},
	record.KindSurgery:     {{"blood_loss_ml", "blood loss", 0, 50_000}, {"packs_left", "packs", 0, 100}},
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
func doubtsOf(r *record.Record) (doubts []string) {
	for _, likely := range likelyRanges[r.Kind] {
		if n, outside := likely.excludes(r); outside {
			doubts = append(doubts, fmt.Sprintf("%s %v is outside %v to %v", likely.name, n, likely.least, likely.most))
		}
	}
	var doubt string
	switch r.Kind {
	case record.KindVitals:
		doubt = pressureDoubt(r)
	case record.KindOrder, record.KindDose:
		doubt = cmp.Or(words.Ambiguity(r.Field("dose")), words.Ambiguity(r.Field("drug")))
	case record.KindSurgery:
		start, started := r.Moment("start")
		end, ended := r.Moment("end")
		if started && ended && end < start {
			doubt = "it ends before it starts"
		}
	}
	if doubt != "" {
		doubts = append(doubts, doubt)
	}
	return doubts
}

func pressureDoubt(r *record.Record) string {
	systolic, hasSystolic := r.Number("systolic")
	diastolic, hasDiastolic := r.Number("diastolic")
	if hasSystolic && hasDiastolic && diastolic >= systolic && diastolic > 0 {
		return fmt.Sprintf("BP %v/%v does not have the higher number first", systolic, diastolic)
	}
	return ""
}
