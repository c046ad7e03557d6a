package clinic

import (
	"iter"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"
	"golang.org/x/text/unicode/norm"

	"lifeboat/internal/event"
)

// History keeps keys, types, kinds and field names byte for byte. This file reads them as they were meant.

// KeyOf gives the form in which keys are compared. Keys are one if they differ only by case, spaces, invisible marks,
// Unicode form, the script of their digits, or a dash between a letter and a digit. So P-104 is p104, but 1-23 is not
// 12-3, and 0417 is not 417.
func KeyOf(key string) string {
	var written []rune
	for _, r := range norm.NFKC.String(key) {
		if !unicode.IsSpace(r) && !unicode.In(r, unicode.Cf, unicode.Cc) {
			written = append(written, unicode.ToUpper(plainRune(r)))
		}
	}
	var kept strings.Builder
	for i, r := range written {
		inside := i > 0 && i < len(written)-1
		if r != '-' || !inside || unicode.IsDigit(written[i-1]) == unicode.IsDigit(written[i+1]) {
			kept.WriteRune(r)
		}
	}
	return kept.String()
}

// plainName reads the name of a type, a kind or a field without its case or whatever is between its words.
func plainName(name string) string {
	return strings.Map(func(r rune) rune {
		if r == '_' || r == '-' || unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

// A vocabulary gives the name that was meant, by its plain name.
type vocabulary map[string]string

func vocabularyOf(names ...string) vocabulary {
	v := vocabulary{}
	for _, name := range names {
		v[name] = name // so that the usual case needs no more than this look
		v[plainName(name)] = name
	}
	return v
}

func (v vocabulary) meant(written string) string {
	if name, ok := v[written]; ok {
		return name
	}
	if name, ok := v[plainName(written)]; ok {
		return name
	}
	return written
}

var (
	knownTypes = vocabularyOf(PatientType, UnitType)
	knownKinds = vocabularyOf(
		KindRegister, KindTriage, KindAllergy, KindVitals, KindOrder, KindDose, KindSurgery, KindNote, KindMove,
		KindDischarge, KindMerge, KindSplit, KindTransfusion, KindBloodReceive, KindBloodHandover, KindBloodReturn,
		KindBloodDiscard, KindCorrection, KindAcknowledge,
	)
)

// TypeOf gives an entity's type as it was meant: "Patient" is PatientType. Any other type is given as it was written.
func TypeOf(entity event.Entity) string { return knownTypes.meant(entity.Type) }

// KindOf gives a kind as it was meant: "Drug Dose" is KindDose. Any other kind is given as it was written.
func KindOf(written string) string { return knownKinds.meant(written) }

// IsEssential reports whether a kind, however it is spelt, is one of EssentialKinds.
func IsEssential(kind string) bool { return slices.Contains(EssentialKinds, KindOf(kind)) }

// oddFields are the fields of a body that are not named as the manual names them, by their plain names.
type oddFields map[string]gjson.Result

func oddFieldsOf(body []byte) (odd oddFields) {
	gjson.ParseBytes(body).ForEach(func(name, value gjson.Result) bool {
		usual := !strings.ContainsFunc(name.Str, func(r rune) bool { return r != '_' && !unicode.IsLower(r) && !unicode.IsDigit(r) })
		if usual {
			return true
		}
		if odd == nil {
			odd = oddFields{}
		}
		odd[plainName(name.Str)] = value
		return true
	})
	return odd
}

// oddField finds a field that is named in another case or with other separators, as "Blood Group" is for blood_group.
func (r *Record) oddField(name string) gjson.Result {
	if !r.searched {
		r.odd = oddFieldsOf(r.Body)
		r.searched = true
	}
	if r.odd == nil {
		return gjson.Result{}
	}
	return r.odd[plainName(name)]
}

// An Index finds the entities whose chains must be read together: the spellings of one wristband, or the labels of one
// blood donation. Whoever holds the history adds each entity that it meets. The zero value is ready to use.
type Index struct {
	kin map[event.Entity][]event.Entity // by kinship
}

// kinship is the same for entities that must be read together, and is false for a type that is never folded.
func kinship(entity event.Entity) (event.Entity, bool) {
	switch TypeOf(entity) {
	case PatientType:
		return event.Entity{Type: PatientType, Key: KeyOf(entity.Key)}, true
	case UnitType:
		return event.Entity{Type: UnitType, Key: labelOf(entity.Key).donation}, true
	}
	return entity, false
}

// AreKin reports whether two entities must be read together.
func AreKin(a, b event.Entity) bool {
	if a == b {
		return true
	}
	x, _ := kinship(a)
	y, _ := kinship(b)
	return x == y
}

// Add takes an entity, any number of times.
func (x *Index) Add(entity event.Entity) {
	shared, folded := kinship(entity)
	if !folded || slices.Contains(x.kin[shared], entity) {
		return
	}
	if x.kin == nil {
		x.kin = map[event.Entity][]event.Entity{}
	}
	x.kin[shared] = append(x.kin[shared], entity)
}

// Kin gives the entities that were added and must be read with one, which need not have been added itself.
// The caller must not change the result.
func (x *Index) Kin(entity event.Entity) []event.Entity {
	shared, _ := kinship(entity)
	return slices.Clip(x.kin[shared])
}

// Groups gives each set of two or more entities that must be read together.
func (x *Index) Groups() iter.Seq[[]event.Entity] {
	return func(yield func([]event.Entity) bool) {
		for _, group := range x.kin {
			if len(group) > 1 && !yield(group) {
				return
			}
		}
	}
}
