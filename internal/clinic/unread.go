package clinic

import (
	"bytes"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// fits tests a value of each type that is more than text. A number that cannot be read is shown as it was written.
var fits = map[kinds.Type]func(gjson.Result) bool{
	kinds.Reference:  record.Gives(record.RefOf),
	kinds.Boolean:    record.IsFlag,
	kinds.DateTime:   record.IsMoment,
	kinds.Order:      drugs.NamesOrder,
	kinds.BloodGroup: blood.IsGroupField,
	kinds.Expiry:     blood.IsExpiry,
}

// unread lists the fields that are there but not understood, so that a person can read them instead.
func unread(r *record.Record) phrase.Phrase {
	var parts []string
	check := func(f record.Form) {
		if written := r.Misfit(f); written != "" {
			parts = append(parts, f.Field+" "+written)
		}
	}
	nested := bytes.Count(r.Body, []byte("{")) > 1 || bytes.IndexByte(r.Body, '[') > 0 // as few bodies are
	fields := r.Descriptor().Fields
	for i := range fields {
		if f := &fields[i]; fits[f.Type] != nil {
			check(record.Form{Field: f.Name, Fits: fits[f.Type]})
		} else if f.Crucial && nested {
			check(record.Form{Field: f.Name, Fits: record.IsText})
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
