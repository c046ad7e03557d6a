package patientlist

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/words"
)

// monthWords has each month in French and Spanish, from January on, as clinic.Fold gives them.
var monthWords = []string{"janv janvier ene enero", "fev fevr fevrier febrero", "mars marzo", "avr avril abr abril", "mai mayo", "juin junio",
	"juil juill juillet julio", "aou aout ago agosto", "sept septembre septiembre setiembre", "octobre octubre", "novembre noviembre",
	"decembre dic diciembre"} //nolint:misspell // it is French

var (
	letters = regexp.MustCompile(`[a-z]+`)
	// dateFiller is what French and Spanish put between the parts of a date.
	dateFiller = regexp.MustCompile(`^(1)er | del? `)
)

// inEnglish folds a date, and names its month as package time does.
func inEnglish(written string) string {
	return letters.ReplaceAllStringFunc(dateFiller.ReplaceAllString(words.Fold(written), "$1 "), func(word string) string {
		for i, words := range monthWords {
			if slices.Contains(strings.Fields(words), word) {
				return strings.ToLower(time.Month(i + 1).String()[:3])
			}
		}
		return word
	})
}
