package record

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
)

// KeyOf gives the form in which keys are compared. Keys are one if they differ only by case, spaces, invisible marks,
// Unicode form, the script of their digits, or a dash between a letter and a digit. So P-104 is p104, but 1-23 is not
// 12-3, and 0417 is not 417.
func KeyOf(key string) string {
	written := make([]rune, 0, 32) // which stays off the heap
	for _, r := range norm.NFKC.String(key) {
		if 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '-' { // as nearly all are, and a rebuild asks millions of times
			written = append(written, r)
		} else if !unicode.IsSpace(r) && !unicode.In(r, unicode.Cf, unicode.Cc) {
			written = append(written, unicode.ToUpper(words.PlainRune(r)))
		}
	}
	var kept strings.Builder
	kept.Grow(len(key))
	for i, r := range written {
		inside := i > 0 && i < len(written)-1
		if r != '-' || !inside || unicode.IsDigit(written[i-1]) == unicode.IsDigit(written[i+1]) {
			kept.WriteRune(r)
		}
	}
	return kept.String()
}

// A vocabulary gives the name that was meant, by its plain name.
type vocabulary map[string]string

func vocabularyOf(names ...string) vocabulary {
	v := vocabulary{}
	for _, name := range names {
		v[name] = name // so that the usual case needs no more than this look
		v[event.PlainName(name)] = name
	}
	return v
}

func (v vocabulary) meant(written string) string {
	if name, ok := v[written]; ok {
		return name
	}
	if name, ok := v[event.PlainName(written)]; ok {
		return name
	}
	return written
}

var (
	knownTypes = vocabularyOf(PatientType, UnitType)
	knownKinds = vocabularyOf(kinds.Where(func(d *kinds.Descriptor) bool { return !d.Is(kinds.Exact) })...)
)

// TypeOf gives an entity's type as it was meant: "Patient" is PatientType. Any other type is given as it was written.
func TypeOf(entity event.Entity) string { return knownTypes.meant(entity.Type) }

// Folded reports whether an entity is of a type that has a clinical state.
func Folded(entity event.Entity) bool {
	meant := TypeOf(entity)
	return meant == PatientType || meant == UnitType
}

// KindOf gives a kind as it was meant: "Drug Dose" is KindDose. Any other kind is given as it was written.
func KindOf(written string) string { return knownKinds.meant(written) }
