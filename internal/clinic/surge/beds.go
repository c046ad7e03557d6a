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
	Name string
	Beds []string
	keys []stays.Place // of the Beds
}

// BedKey gives the form in which beds are compared.
func BedKey(ward, bed string) stays.Place {
	bed = words.Fold(bed)
	prefix := strings.TrimRight(bed, words.Digits)
	if number := bed[len(prefix):]; number != "" { // 03 is 3
		bed = prefix + cmp.Or(strings.TrimLeft(number, "0"), "0")
	}
	return stays.Place{Ward: stays.WardKey(ward), Bed: bed}
}

// BedOf gives the key of the bed that a patient in care has, or is keeping while they are away. It is empty if they have none.
func BedOf(s clinic.Summary) stays.Place {
	place := *cmp.Or(s.Home, &s.Place)
	if place.Bed == "" || s.Discharged != "" {
		return stays.Place{}
	}
	return BedKey(place.Ward, place.Bed)
}

// ParseBeds reads a table of beds, or says what is wrong with it. If it is only unclear, the wards come with the error,
// since an earlier release may have stored it.
func ParseBeds(table string) (wards []Ward, unclear error) {
	listed := map[stays.Place]bool{}
	for number, line := range words.TableLines(table) {
		name, items, _ := strings.Cut(line, ":")
		ward := Ward{Name: strings.TrimSpace(name)}
		for item := range strings.FieldsFuncSeq(items, func(r rune) bool { return strings.ContainsRune(",;،", r) }) {
			for _, bed := range bedsIn(strings.TrimSpace(words.PlainDigits(item))) {
				key := BedKey(ward.Name, bed)
				if listed[key] {
					return nil, fmt.Errorf("line %d: bed %.40s is listed twice", number, bed)
				}
				listed[key] = true
				ward.keys = append(ward.keys, key)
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
