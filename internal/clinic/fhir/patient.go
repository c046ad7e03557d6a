package fhir

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/words"
)

// patient translates a Patient that was written at a time, in Unix milliseconds.
func (t translation) patient(written int64) {
	t.set("name", bestName(t.get("name"), written))
	if Text(t.get("deceasedBoolean")) == "true" {
		t.set(SaidDead, "true")
	}
	t.set(SaidDead, Text(t.get("deceasedDateTime")))
}

// nameUses are the uses of a HumanName, the fittest to stand for a patient first. R4 gives their order no meaning.
var nameUses = []string{"official", "usual", "", "nickname", "temp", "anonymous"}

// bestName chooses among a Patient's names. One that is no longer in use is given only for want of any other, as that.
func bestName(names gjson.Result, now int64) string {
	best := ""
	bestRank := len(nameUses) + 1
	for _, name := range names.Array() {
		written := cmp.Or(Text(name.Get("text")), words.Joined(" ", Text(name.Get("given")), Text(name.Get("family"))))
		rank := slices.Index(nameUses, name.Get("use").Str)
		if rank < 0 || endedBefore(name.Get("period"), now) {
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
