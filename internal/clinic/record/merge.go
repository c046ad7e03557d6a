package record

import (
	"cmp"
)

// Merged gives the two keys of a merge or a split: the one that it is written on, and the one that it leads to. They
// are equal if it does not name two patients.
func (r *Record) Merged() (from, into string) {
	from = r.Key(PatientType)
	wanted := KeyOf(r.Field("into"))
	for _, key := range r.PatientKeys() {
		if key != from && (into == "" || KeyOf(key) == wanted) {
			into = key
		}
	}
	if into != "" && wanted == KeyOf(from) {
		return into, from
	}
	return from, cmp.Or(into, from)
}

// Links follows merges to the band that survives them. The zero value is ready to use.
type Links struct {
	into map[string]string
}

// Add applies a merge. Merges are added in history order, so of two that oppose each other the first decides.
func (l *Links) Add(merge *Record) {
	if merge.tied == [2]string{} {
		from, into := merge.Merged()
		merge.tied = [2]string{KeyOf(from), KeyOf(into)}
	}
	from := l.Survivor(merge.tied[0])
	into := l.Survivor(merge.tied[1])
	if from == into {
		return
	}
	if l.into == nil {
		l.into = map[string]string{}
	}
	l.into[from] = into
}

// Survivor gives the band that stands for a band. It shortens the way there, so that a long row of merges is walked once.
func (l *Links) Survivor(band string) string {
	survivor := band
	for next, ok := l.into[survivor]; ok; next, ok = l.into[survivor] {
		survivor = next
	}
	for band != survivor {
		next := l.into[band]
		l.into[band] = survivor
		band = next
	}
	return survivor
}
