package patientlist

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
)

// asWritten is the answer that a ward is not one of those whose names it is near.
const asWritten = "as-written"

// readWard asks about a name that is nearly that of one of the site's wards, since no board would show its patients.
func (r rowReader) readWard(column Column, cell string) (string, error) {
	near := slices.DeleteFunc(slices.Clone(r.site.Wards), func(ward string) bool { return !isSlipFor(stays.WardKey(cell), stays.WardKey(ward)) })
	if len(near) == 0 || stays.Among(r.site.Wards)(cell) {
		return cell, nil
	}
	switch answer := r.askAbout(column, cell, "Is that one of the site's wards?", append(near, asWritten)...); answer {
	case "":
		return "", fmt.Errorf("%q may be a slip for %s", cell, strings.Join(near, " or "))
	case asWritten:
		return cell, nil
	default:
		return answer, nil
	}
}

// isSlipFor is false of two wards that differ in a number or a lone letter, as "surgical 1" and "surgical 2" do.
func isSlipFor(a, b string) bool {
	const separators = " -_."
	last := func(ward string) string { return ward[strings.LastIndexAny(ward, separators)+1:] }
	number := func(ward string) string { return ward[len(strings.TrimRight(ward, words.Digits)):] }
	lettered := len(last(a)) == 1 && len(last(b)) == 1 && last(a) != last(b)
	return number(a) == number(b) && !lettered && words.NearlySpelt(a, b)
}

// notesOfAllergies names the allergies that the site's tables do not list. They are brought in as they were written,
// since a row that waited for an answer would leave its patient with none.
func notesOfAllergies(patients []*Patient, table *drugs.Table) (notes []string) {
	const mostNamed = 20
	unlisted := map[string]bool{}
	for _, p := range patients {
		for _, a := range p.allergies() {
			if listed, meant := table.Allergen(a.Substance); len(meant) > 0 {
				unlisted[fmt.Sprintf("%.60q (checked as %s)", a.Substance, strings.Join(meant, " and "))] = true
			} else if !listed {
				unlisted[fmt.Sprintf("%.60q", a.Substance)] = true
			}
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	named := slices.Sorted(maps.Keys(unlisted))
	if len(named) > mostNamed {
		named = append(named[:mostNamed], fmt.Sprintf("and %d more", len(named)-mostNamed))
	}
	return []string{"These allergies are not in the lists, so staff will be asked to check each new drug against them: " + strings.Join(named, ", ") + "."}
}
