package record

import (
	"slices"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/model/phrase"
)

// Noun gives what staff call one record of a kind.
func Noun(kind string) phrase.Phrase { return phrase.Label("kind.one", namedKind(kind)) }

// namedKinds are the kinds that staff have a word for, the most important first.
var namedKinds = slices.SortedFunc(
	slices.Values(kinds.Where(func(d *kinds.Descriptor) bool { return d.Noun > 0 })),
	func(a, b string) int { return kinds.Of(a).Noun - kinds.Of(b).Noun })

// countByKind gives words such as "1 allergy, 2 doses and 3 notes".
func countByKind(records History) phrase.Phrase {
	counts := map[string]int{}
	for _, r := range records {
		counts[namedKind(r.Kind)]++
	}
	var parts []phrase.Phrase
	for _, kind := range append(slices.Clone(namedKinds), "other") {
		if counts[kind] > 0 {
			many := phrase.Label("kind.many", kind)
			parts = append(parts, phrase.Say("kind.counted", "count", counts[kind], "singular", Noun(kind), "several", many))
		}
	}
	last := len(parts) - 1
	return phrase.Join(phrase.And, phrase.List(phrase.Comma, parts[:last]), parts[last])
}

func namedKind(kind string) string {
	if kinds.Of(kind).Noun > 0 {
		return kind
	}
	return "other"
}
