package surge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
)

// EmptyBedTable is the table of a site that has not listed its beds. It only explains the format.
const EmptyBedTable = `# The site's beds, from which the app counts those that are free. Give each ward a line, such as:
#
#   A: 1-20, corridor 1-4
#   ICU: I1, I2, I3
`

const mostBeds = 10_000

// A Ward is one line of the site's table of beds.
type Ward struct {
	Name            string
	Beds            []string
	keys, looseKeys []stays.Place // of the Beds, by listedKey and by BedKey
}

// listedKey gives the form in which a table's beds are told apart.
func listedKey(ward, bed string) stays.Place {
	bed = words.Fold(bed)
	prefix := strings.TrimRight(bed, words.Digits)
	if number := bed[len(prefix):]; number != "" { // 03 is 3
		bed = prefix + cmp.Or(strings.TrimLeft(number, "0"), "0")
	}
	return stays.Place{Ward: stays.WardKey(ward), Bed: bed}
}

// wordsForBed may stand before a bed's number. They are as words.Fold gives them, and the longer of two that begin alike is first.
var wordsForBed = strings.Fields(words.Fold("bed cot lit cama ліжко السرير سرير رقم number no nº n° #"))

// BedKey gives the form in which beds are compared, so that in ward B, "bed 02", "B2" and "B-2" are all bed 2.
func BedKey(ward, bed string) stays.Place {
	key := listedKey(ward, bed)
	name := strings.TrimSpace(key.Bed)
	for _, prefix := range slices.Concat([]string{"ward"}, wordsForBed, []string{key.Ward}, wordsForBed) {
		rest, found := strings.CutPrefix(name, prefix)
		trimmed := strings.TrimLeft(rest, " -_./:,")
		// In ward 3, bed 31 is not bed 1. "Bedside 1" and ward A's "annex 1" keep their names too.
		apart := trimmed != rest || trimmed != "" && isDigit(trimmed[0]) && prefix != "" && !isDigit(prefix[len(prefix)-1])
		if found && apart && trimmed != "" {
			name = trimmed
		}
	}
	if word := strings.TrimRight(name, words.Digits); word != name { // corridor-1 is corridor 1
		if bare := strings.TrimRight(word, " _.-"); bare != "" && !isDigit(bare[len(bare)-1]) {
			name = bare + name[len(word):]
		}
	}
	key.Bed = name
	return key
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// Wards is the site's table of beds, which may be empty.
type Wards []Ward

// Find gives a ward's line of the table.
func (wards Wards) Find(name string) (Ward, bool) {
	if i := slices.IndexFunc(wards, func(w Ward) bool { return stays.SameWard(w.Name, name) }); i >= 0 {
		return wards[i], true
	}
	return Ward{}, false
}

// Key gives the same key for every way of writing one bed, and reports whether the table has it. Two beds that the table
// tells apart stay apart.
func (wards Wards) Key(place stays.Place) (key stays.Place, listed bool) {
	ward, _ := wards.Find(place.Ward)
	if key = listedKey(place.Ward, place.Bed); slices.Contains(ward.keys, key) {
		return key, true
	}
	key = BedKey(place.Ward, place.Bed)
	if i := slices.Index(ward.looseKeys, key); i >= 0 {
		return ward.keys[i], true
	}
	return key, false
}

// Name gives a bed as the table writes it, or nothing if it is not there.
func (wards Wards) Name(place stays.Place) string {
	key, listed := wards.Key(place)
	if !listed {
		return ""
	}
	ward, _ := wards.Find(place.Ward)
	return ward.Beds[slices.Index(ward.keys, key)]
}

// BedOf gives the key of the bed that a patient in care has, or is keeping while they are away. It is empty if they have none.
func (wards Wards) BedOf(s *clinic.Summary) (key stays.Place) {
	if place := ownBed(s); place.Bed != "" && s.Discharged == "" {
		key, _ = wards.Key(place)
	}
	return key
}

// BedsOf gives the keys of all the beds that are not free because of a patient: their own, one that they are in while away
// from it, and any that they may have while records disagree.
func (wards Wards) BedsOf(s *clinic.Summary) (keys []stays.Place) {
	places := append([]stays.Place{ownBed(s), s.Place}, s.ClaimedBeds...)
	for _, rival := range s.Rivals {
		places = append(places, rival.Place)
	}
	for _, place := range places {
		if key, _ := wards.Key(place); place.Bed != "" && s.Discharged == "" {
			keys = append(keys, key)
		}
	}
	return keys
}

// ParseBeds reads a table of beds, or says what is wrong with it. If it is only unclear, the wards come with the error,
// since an earlier release may have stored it.
func ParseBeds(table string) (wards Wards, unclear error) {
	listed := map[stays.Place]bool{}
	for number, line := range words.TableLines(table) {
		name, items, _ := strings.Cut(line, ":")
		ward := Ward{Name: strings.TrimSpace(name)}
		for item := range strings.FieldsFuncSeq(items, func(r rune) bool { return strings.ContainsRune(",;،", r) }) {
			for _, bed := range bedsIn(strings.TrimSpace(words.PlainDigits(item))) {
				key := listedKey(ward.Name, bed)
				if listed[key] {
					return nil, fmt.Errorf("line %d: bed %.40s is listed twice", number, bed)
				}
				listed[key] = true
				ward.keys, ward.looseKeys = append(ward.keys, key), append(ward.looseKeys, BedKey(ward.Name, bed))
				ward.Beds = append(ward.Beds, bed)
			}
			if len(listed) > mostBeds {
				return nil, fmt.Errorf("line %d: a site may list at most %d beds", number, mostBeds)
			}
		}
		repeated := slices.ContainsFunc(wards, func(w Ward) bool { return stays.SameWard(w.Name, ward.Name) })
		if ward.Name == "" || len(ward.Beds) == 0 || repeated {
			return nil, fmt.Errorf("line %d: give each ward one line, with its name and its beds, such as “A: 1-20”", number)
		}
		wards = append(wards, ward)
		if doubt := ward.doubt(items); doubt != "" && unclear == nil {
			unclear = fmt.Errorf("line %d: %s", number, doubt)
		}
	}
	return wards, unclear
}
