package clinic

import (
	"cmp"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// describeRestricted says whom to ask about a restricted note. The fold cannot read one, since its text is encrypted.
// A record of that kind from an earlier release is not, and is shown as any note is.
func describeRestricted(r *record.Record) phrase.Phrase {
	var names []string
	for _, name := range r.Get("for").Array() {
		names = append(names, record.Text(name))
	}
	return cmp.Or(phrase.Plain(r.Field("text")), phrase.Label("record.restricted_for", phrase.List(phrase.Comma, names)), phrase.Say("record.restricted"))
}
