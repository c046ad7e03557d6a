package identity

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// nameUses are the uses of a HumanName, the fittest to stand for a patient first. R4 gives their order no meaning.
var nameUses = []string{"official", "usual", "", "nickname", "temp", "anonymous"}

// fhirName chooses among a Patient's names. One that is no longer in use is given only for want of any other, as that.
func fhirName(r *record.Record) string {
	best := ""
	bestRank := len(nameUses) + 1
	for _, name := range r.Get("name").Array() {
		written := cmp.Or(record.Text(name.Get("text")), words.Joined(" ", record.Text(name.Get("given")), record.Text(name.Get("family"))))
		rank := slices.Index(nameUses, name.Get("use").Str)
		if rank < 0 || endedBefore(name.Get("period"), r.Time) {
			rank = len(nameUses)
			written = words.Around("", written, " (former name)")
		}
		if written != "" && rank < bestRank {
			best = written
			bestRank = rank
		}
	}
	return best
}

// endedBefore reports whether a Period was over at a time. Its end may be only a year or a month, and sorts as text.
func endedBefore(period gjson.Result, ms int64) bool {
	end := period.Get("end").Str
	day := time.UnixMilli(ms).UTC().Format(time.DateOnly)
	return end != "" && end < day[:min(len(end), len(day))]
}

// fhirDeath says that a Patient has died. Only a discharge ends a stay, so it is put before staff to act on.
func fhirDeath(r *record.Record) phrase.Phrase {
	if r.Field("deceasedBoolean") != "true" && r.Field("deceasedDateTime") == "" {
		return ""
	}
	return phrase.Join(" ", phrase.Say("register.saidDead"), r.Field("deceasedDateTime"))
}
