package clinic

import (
	"bytes"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// forms has each kind's fields that are more than text. Any kind may have atForm too.
var forms = map[string][]record.Form{
	record.KindOrder:        {{Field: "stop", Fits: record.Gives(record.RefOf)}},
	record.KindDose:         {{Field: "given", Fits: record.IsFlag}, {Field: "order", Fits: drugs.NamesOrder}},
	record.KindSurgery:      {{Field: "start", Fits: record.IsMoment}, {Field: "end", Fits: record.IsMoment}, {Field: "return_at", Fits: record.IsMoment}},
	record.KindTask:         {{Field: "due", Fits: record.IsMoment}, {Field: "done", Fits: record.Gives(record.RefOf)}},
	record.KindTransfusion:  {{Field: "emergency", Fits: record.IsFlag}},
	record.KindRegister:     {{Field: "blood_group", Fits: blood.IsGroupField}},
	record.KindBloodReceive: {{Field: "group", Fits: blood.IsGroupField}, {Field: "expires", Fits: blood.IsExpiry}},
	record.KindCorrection:   {{Field: "target", Fits: record.Gives(record.RefOf)}},
}

// crucialTexts has each kind's text fields that must not pass unseen if they come as an object or a list.
var crucialTexts = map[string][]string{
	record.KindTriage:       {"category"},
	record.KindOrder:        {"dose"},
	record.KindDose:         {"dose"},
	record.KindBloodReceive: {"product"},
}

// unread lists the fields that are there but not understood, so that a person can read them instead.
func unread(r *record.Record) phrase.Phrase {
	var parts []string
	check := func(f record.Form) {
		if written := r.Misfit(f); written != "" {
			parts = append(parts, f.Field+" "+written)
		}
	}
	for _, f := range forms[r.Kind] {
		check(f)
	}
	if bytes.Count(r.Body, []byte("{")) > 1 || bytes.IndexByte(r.Body, '[') > 0 { // few bodies are nested
		for _, field := range crucialTexts[r.Kind] {
			check(record.Form{Field: field, Fits: record.IsText})
		}
	}
	if r.Kind == record.KindVitals {
		for _, sign := range record.Signs {
			// A number that is off its scale is named among the record's doubts.
			if _, legibility := sign.In(r); legibility == record.Unreadable && signDoubt(&sign, r) == "" {
				parts = append(parts, sign.Field+" "+record.AsWritten(r.Get(sign.Field)))
			}
		}
	}
	return phrase.Label("record.notUnderstood", words.Joined(", ", append(parts, r.UnreadTime())...))
}
