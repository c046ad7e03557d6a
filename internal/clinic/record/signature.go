package record

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// Recorder is who typed a record in the name of another, at the site where it was first written.
func (r *Record) Recorder() string {
	if r.Origin() != "" {
		return r.Field(FieldRecorder)
	}
	return r.Field("recorder")
}

// WithoutPIN reports whether that site listed its carers, and the record's writer gave no PIN.
func (r *Record) WithoutPIN() bool {
	return r.Field(FieldNoPIN) == "true" || r.Entry != nil && r.Entry.Fields.WrittenWhile(event.WithoutPIN)
}

// Signature says who gave the care, and what that rests on.
func (r *Record) Signature() phrase.Phrase {
	return phrase.Join(" · ", r.Field("by"), r.recordedBy(), phrase.When(r.WithoutPIN(), phrase.Say("record.noPIN")))
}

// recordedBy names who typed the record, if that is not who gave the care.
func (r *Record) recordedBy() phrase.Phrase {
	return phrase.When(r.Recorder() != r.Field("by"), phrase.Label("record.recordedBy", r.Recorder()))
}
